# A full voter that was far behind blocked all commits

**Found by** a model-made test of storage, on real processes.

**Symptom.** A voter below half its reserve was 9 MB behind when the other follower died. A shorter retention freed nothing, and the replacement of
the dead node never began.

**Cause.** Such a voter [takes entries](full-quorum.md) once its leader has had uncommitted ones for a second, which it saw only from a request that ended
beyond the commit index. The leader's window of 4 MiB ended before that.

**Fix.** While it refuses requests that end earlier, the voter asks its leader for the last index, every 500 ms.

**Rejected.** Taking entries whenever the commit index stands still: each idle second of a healthy group would use more of the reserve.

**Cost.** That query, and one more field in format version 3. The backlog, at most the leader's log tail, comes out of the reserve.

**Tests.** `DiskSpaceTest.exhaustedVoterBeyondLeadersWindowCatchesUpWhenTheQuorumNeedsIt`, and the case `full_disks.lagging_full_voter`.
