# librdkafka reported a truncation after a Fetch that crossed its validation

**Found by** a model-made test of release 0.4, which reproduces [the earlier entry](../0.4/false-truncation-in-librdkafka.md).

**Symptom.** 400 busy partitions move between two groups that one node leads. With `fetch.error.backoff.ms=0`, librdkafka 2.13 reported a truncation in 4 of 4 runs. It did not with a backoff of 10 ms or more.

**Cause.** librdkafka's broker thread selects a partition for a Fetch, its main thread raises the leader epoch and queues OffsetForLeaderEpoch, and the Fetch leaves with the new epoch. Its records advance the position. Each Metadata response
during the validation copies that position (`rd_kafka_toppar_leader_update`), and the end of the former epoch is compared with the copy. Both requests use one connection, and at most one Fetch of other partitions lies between them.

**Fix.** A connection of librdkafka keeps the offset ranges of its last two Fetch responses (`FetchedRanges`). If one began at or before the epoch's end, and ended in the current epoch, the answer is the end of that range.
The client has then read on from a valid position. A Fetch from a truncated position begins after the epoch's end, and changes nothing.

| Option | Why not |
| --- | --- |
| A retriable error after such a Fetch | It needs the same state, and stops the partition for up to 500 ms |
| The end of the log, unless a recovery lies between the epochs | It needs no state, but hides a rollback of all voters, and cannot tell expired records from those of a mirrored topic's predecessor |
| The last range of every partition | Its memory grows with partitions times connections, also for idle partitions |

**Cost.** 40 bytes for each partition with records in those two responses, and one more pass over their batch headers. Only clients that name their software, except Java, pay it. An append runs no new code.

**Tests.** `EpochValidationTest`, and the case `false_truncations.new_epoch_at_same_node`.

**A regression, fixed.** A model that tested the fix read a recovered partition across its gap, and at once sought to a position in that gap. The read extended the epoch's end, so librdkafka missed a real truncation (2 of 2 runs).
A read that spans over 2^31 offsets now extends nothing. Test: `hidden_truncations.seek_to_lost_position_after_read`.
