# Maintenance of a repairing voter was approved beside a full one

**Found by** a model-made test on real processes.

**Symptom.** One voter was full, and another copied a lost segment while appends succeeded. `node maintenance start` approved the stop of the second, which stopped all appends.

**Cause.** The [check of disk space](maintenance-beside-full-voter.md) did not count a repairing voter, so it exempted the group as one that already refuses appends.

**Fix.** It counts every running replica with space. The check of the quorum still requires intact ones.

**Cost.** None.

**Test.** `MaintenanceApprovalTest.refusesRepairingVoterBesideFullVoter` failed before.
