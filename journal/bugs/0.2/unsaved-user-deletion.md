# A deletion that a crash undid

**Found by** a model-made test of the limits and guards. `user delete` returned with every node confirmed. One node was killed at once and
restarted while the catalog was paused, and accepted the user again, in 2 of 9 attempts.

**Cause.** A node confirmed a topology when it had applied it in memory, before its file was written.

**Fix.** It confirms after the write. A node whose disk takes longer than the command's 2 s is named as unconfirmed.

**Cost.** Each change of a user or a grant waits for one file replacement on each node, in parallel.

A node that the command names, because it is cut off, keeps its copy [for a limited time](users-of-cut-off-node.md).

**Test.** `UserDeletionTest` stalls the write. Both of its tests fail without the fix.
On real processes: `security.deletion_survives_kill`.
