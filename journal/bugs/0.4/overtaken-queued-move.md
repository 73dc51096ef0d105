# A queued move undid a later move of the same partition

A move to a stopped group keeps its turn behind a blocked resize, while a move to a serving group overtakes both. An overtaking move takes its partitions
out of earlier plans, but a queued move has no plan yet. It ran afterwards, so the earlier request decided the owner, and both reported success.
No record was lost. Found by reading, and reproduced with both seeds of `StoppedGroupTest.laterMoveOfSamePartitionDecidesOwner`.

Now a move waits for a queued move that names one of its partitions. Partitions are compared by ID, because `TOPIC` and `TOPIC:0` name the same one.
The alternative, not built, removes the partitions from the queued move. It needs a new catalog command, and so a finished upgrade.

Cost: the later move waits until the stopped group returns or the earlier move is cancelled. Its status names that operation. Other partitions move as before.
