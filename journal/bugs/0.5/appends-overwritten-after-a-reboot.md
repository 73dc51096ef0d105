# A rolled-back group overwrote the last copy of an append (partly open)

**Found by** a model-made review of the [fix for a killed leader](commit-lost-by-a-kill.md).

**Symptom.** A leader acknowledges an append and loses power. The other holder returns from a snapshot, and is wrongly confirmed. When the leader returns, the group replaces that entry, and no copy remains.

**Cause.** The commit index was only in memory, so the entry looked like one that never committed.

**Fix.** A replica whose disk is not current at its start treats its uncommitted suffix as a possible last copy (`RecoveredSuffix`). Before an append request truncates it, a snapshot excludes it, or the replica is deleted,
the node writes its batches to `overwritten/`. The request waits for that fsync. The files follow the topic's deletion and age limit, like other set-aside files.

| Option | Result |
| --- | --- |
| Export the replica, and report it | Not built. Each power loss of a busy leader would cost a rebuild and make `status` unhealthy, although those appends were never acknowledged |
| Save the suffix at every start, and delete it once it commits | Not built. It writes at each reboot, and must decide about leftovers after a second crash |
| Save every truncated append | Not built. Each failover under load would leave a file per busy partition, permanently without an age limit, and a cut-off leader would rejoin only after those fsyncs |
| **Only the suffix from before a reboot, when it is contradicted** | Built. A reboot whose suffix commits writes nothing |

**What stays open.** A follower that has not rebooted, and has not heard the commit, if the leader is the one that was rolled back. It has the state of a follower of any deposed leader, so only the third option would cover it.
A file whose topic was deleted while its node was down stays until an operator removes it.

**Cost.** One comparison per received append request. After a power loss of a busy leader, one file per partition with an unacknowledged append.

**Tests.** `UnnoticedRollbackTest`: `leaderThatLosesPowerDirectlyAfterCommit*` and `holderThat*`. `followerThatHasNotHeardCommitIsOverwritten` is an expected failure.
