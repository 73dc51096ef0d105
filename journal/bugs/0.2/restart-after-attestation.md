# A restart soon after a reboot

Found by a model-made test of the fix for [rolled-back voters](rolled-back-voters.md), on real processes.

**How it showed.** One voter is dead, and a second reboots. As soon as the group serves, both running voters are killed and started. The group
had no leader until the dead node ran.

**Cause.** The replica voted as soon as a witness excluded the dead voter. It was stored as verified only after it had caught up, and up to
100 ms later. The restart lost both the result and the witness's memory.

**Fix.** The exclusion is stored with each run that it concerns, before the replica uses it. It says nothing about a later run, so a snapshot
that contains it needs a witness again.

**Rejected.** Storing the verified state sooner leaves the gap open for as long as the catch-up takes.

**Cost.** Two small file writes before the first vote.

**Tests.** `reboots.restart_soon_after_reboot`, and `DiskEvidenceTest#attestationSurvivesRestartOfNodeAndItsWitnesses`, which failed in
4 of 4 seeds before. `#snapshotWithStoredAttestationDoesNotVoteAfterReturnOfHolder` checks the safety.
