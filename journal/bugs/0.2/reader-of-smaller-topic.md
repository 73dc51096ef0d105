# Our reader missed the deletion of its topic

**Found** by two model-made tests. A reader of partition 3 ran on for ever after its topic was replaced by one with one partition.

**Cause.** Only a Fetch detects a deletion, and the partition never got a route again.

**Fix.** If the name has another topic ID and the partition no route, the Fetch goes to the leader of partition 0. Failing on the
other ID alone would be wrong, because an outdated node can report the ID of an earlier topic.

**Cost.** None.

**Tests.** `ReaderTest#failsIfTheRecreatedTopicLacksItsPartition`, and the case `client_library.reader_of_deleted_topic`.
