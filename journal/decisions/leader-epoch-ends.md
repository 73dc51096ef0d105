# The end of a leader epoch

OffsetForLeaderEpoch ended every epoch at the current end offset, because committed records were never truncated.
Recovery and recreated topics broke that assumption.

| Option | Result |
| --- | --- |
| A replicated list of epochs and start offsets | Not built. It grows with each election, needs a new format, and knows nothing of existing logs |
| A replicated list of truncations only | Not built. It needs a new format too, and misses recreated topics |
| **A search of the batch headers** | No stored state, and right at every format version |

The search starts at the end of the log. It needs no read for the current epoch, one if no record of a later epoch
exists, at most 8 for 10 later records and at most 60 for 10^12. Its cost: a consumer cannot validate its position while
no node can serve the batches near it, and retries.

## Recreated topics

An epoch that the partition has not reached gets -1, as in Kafka. That fixed a topic that had been moved. The guess that
it fixed recreation was wrong: without a move or an election both topics have epoch 0, so the Java consumer validates
nothing and keeps its position. At format version 2 a new partition therefore starts above the highest epoch in its
leader's route table, which includes deleted partitions, and every epoch of the old topic ends at offset 0.

The table is soft state, so the epochs still overlapped after a restart of all nodes between deletion and creation. The
owner now records a bound when it applies the deletion, which is exact because no later epoch can exist. The catalog
stores it in the entry that frees the name, and sends it with each creation. It is one integer for all topics; one per
name would never be reclaimed. A recovered catalog collects it from the groups again. The table still supplies the epochs
of deletions at format version 1.

## Tests

`ConsumerTruncationIT` runs the Java consumer 4.4 against real processes.

| Fault | Test | Before the fix |
| --- | --- | --- |
| Recovery cuts 100 records to 50, and 100 follow | `consumerRewindsToTruncationOffsetOfRecovery` | 50 of the 100 received |
| A moved topic is recreated | `consumerResetsAfterMovedTopicIsRecreated` | No record in 60 s |
| An unmoved topic is recreated | `consumerResetsAfterUnmovedTopicIsRecreated` | The first 10 of 20 skipped |
| All nodes restart before the recreation, also after a recovery of the catalog | `RecreatedTopicScenarioTest` (simulated) | Epoch 0 after epoch 3 |
