# Expired segments that kept a rebuilt node full

Found by a model-made test of storage, on real processes.

**How it showed.** A node started from a backup whose segments had all expired since. They left no room for the current ones, so its learner
was created again and again, and the group stayed at two copies.

**Cause.** After lost writes a node retains all its segments until it has a voter again, because they can be the last copies.

**Fix.** A full node asks each partition's leader which of its retained segments have expired, and deletes those. A segment counts only if it
precedes the partition's first one and is on its current branch, and the partition is not read-only after a recovery. So a start offset that a recovery
has raised deletes nothing.

**Not covered.** [Deleted and moved partitions](retained-segments-of-former-partitions.md) have their own rule.

**Cost.** One new peer request, every 2 s while a node is full and retains segments.

**Tests.** `full_disks.expired_segments_of_backup`, and `DiskSpaceTest#rebuiltNodeDeletesExpiredSegmentsToMakeRoomForCurrentOnes`.
