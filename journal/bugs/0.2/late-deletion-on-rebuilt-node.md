# A full node that has lost writes misses a later deletion (open)

**Found by** a model-made test of storage, on real processes.

**Symptom.** A node started full and without its WAL. A large topic was deleted 30 s later. Its segments stayed, and the group kept two copies.

**Cause.** [The early release](retained-segments-of-former-partitions.md) needs a learner in each group, whose leader shows that the group has
committed since the node's start. The controller removes a learner whose node has been full for 20 s, and creates none while it is full.

**Not built.** Asking any member without a learner would delete files on the word of a replica that can be outdated or restored. The answer would
have to follow a ReadIndex round. Keeping the learner instead would block a replacement on another node. Neither has been tried.

**Test.** `full_disks.late_deletion_on_rebuilt_node` is an expected failure.
