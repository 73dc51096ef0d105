# Maintenance was approved beside a full voter

**Found by** a model-made test of the operator's tools, on real processes.

**Symptom.** One voter was full, and `node maintenance start` approved the stop of another. The group then refused every append.

**Cause.** The approval counted a full voter as available, but appends need a quorum with disk space.

**Fix.** The command is refused if it would take away that quorum. A group without one is exempt, or nobody could stop its nodes to enlarge their disks.
The first version counted a dead voter as one with space, which a model-made test showed with five voters.

**Tests.** `MaintenanceApprovalTest.refusesBesideFullVoterUnlessGroupRefusesAppendsAlready`, and the cases `maintenance.beside_full_*`.
