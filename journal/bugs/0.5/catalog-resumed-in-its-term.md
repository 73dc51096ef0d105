# A catalog leader that resumed a snapshot in its term hid a change (partly open)

**Found by** a model-made review of the [version vectors](../../decisions/stopped-catalog.md#version-vectors-stay-for-detection).

**Symptom.** The leader deletes a user, and then resumes an earlier memory snapshot. Its next change has the same leadership ID and at least the lost version, so nodes took its topology for a successor, with that user.

**Cause.** The vector identified a change only by its leadership and version.

**Fix.** From format version 5 on, a command carries a digest of its contents, and the vector keeps the last 16 of them. Another digest at such a version, or none, is evidence of a loss. The existing stop and the restrictive recovery follow.

| Option | Why not |
| --- | --- |
| A hash in place of the leadership ID | Needs no format, but the vector would then cover 32 changes instead of 32 leaderships, which weakens it after a reboot |
| A random ID per change | A resumed process draws the same numbers |
| The leader remembers a hash of each version | Nodes would still accept the later topology, and the recovery would not combine the two |

**What stays open.** Over 16 changes of topics or users before any node with the lost one reports. Any bounded vector has such a limit, and each report carries it.

**Cost.** Up to 16 elements of 24 bytes more in each report and topology update.

**Tests.** `AccessMergeTest.leaderThatResumesSnapshotInItsTermHidesNoLostDeletion`, `ancestorIsNeverAheadWithOrWithoutDigests`, and the expected failure `seventeenChangesInResumedSnapshotHideLostDeletion`.
They apply commands to two states, because neither the simulator nor the cases can resume a process's memory.
