# Deleted and moved partitions kept a restored node full

**Found by** a model-made review of the [fix for expired segments](retained-expired-segments.md), and reproduced on real processes.

**Symptom.** A node started from a backup with a topic that had been deleted since. Its learner had no room, and the group stayed at two copies.

**Cause.** Retained segments were released at the promotion, which needed their space.

**Fix.** The promotion shows two things: the group has a leader, and the node has what that leader names. Only the first matters for other
segments. So a full node asks the leader of each learner for its segments and its terms. If every group that the node still waits for answers,
and its log continues the set-aside one, the node releases the partitions of which no leader names a segment.

**Rejected.** Asking the catalog: one that was rolled back lacks topics too.

**Not covered.** If a group was recovered since the set-aside log, or that log is missing and the group was ever recovered, the segments
can be the last copies of acknowledged records. The node keeps them, even if it then has no room. So it does while one of its groups has no leader.

**Cost.** One more request per learner and second while a node is full and retains segments.

**Tests.** `DiskSpaceTest.rebuiltNodeDeletesSegmentsOfFormerPartitionsToMakeRoom`, and the case `full_disks.deleted_topic_in_backup`.
