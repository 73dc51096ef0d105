# A deletion that a crash undid

**Found by** a model-made test of the limits and guards. `user delete` returned with every node confirmed. One node was killed at once and
restarted while the catalog was paused, and accepted the user again, in 2 of 9 attempts.

**Cause.** A node confirmed a topology when it had applied it in memory, before its file was written.

**Fix.** It confirms after the write. A node whose disk takes longer than the command's 2 s is named as unconfirmed.

**Cost.** Each change of a user or a grant waits for one file replacement on each node, in parallel.

**What remains.** A node that the command names, because it is cut off, keeps its copy until it reaches any node that has the change. A time
limit on that copy cannot be right: the node cannot tell whether it is cut off or the catalog is down, and authentication must continue
without the catalog. Such a node serves records only with a majority of their group, and any peer that has the change passes it on.

**Test.** `UserDeletionTest` stalls the write. Both of its tests fail without the fix.
On real processes: `security.deletion_survives_kill`.

**A time limit only for a node that hears no peer at all** was considered too, and not built. The last node of three receives the same messages after the
other two lose power. It would then refuse the monitoring system and every operator with a password, when they need it to see the outage and to recover.
