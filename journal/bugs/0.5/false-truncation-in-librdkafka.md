# librdkafka's false truncation repeats (open)

**Found by** a model-made test of release 0.4, which reproduces [the earlier entry](../0.4/false-truncation-in-librdkafka.md).

**Symptom.** 400 busy partitions move between two groups that one node leads. With `fetch.error.backoff.ms=0`, librdkafka 2.13 reports a truncation in 4 of 4 runs. It did not with a backoff of 10 ms or more.

**Left to try.**

| Option | Note |
| --- | --- |
| Answer retriably if this connection has just been sent a later epoch of the partition | State per connection and partition, on the path of every Fetch |
| Answer with the end of the log unless a recovery lies between the epochs | Rejected in 0.4, because the true end revealed a recreated topic. Since format 5 such a topic [begins above its predecessors](offsets-of-a-recreated-topic.md), so that reason is gone. The mirror also uses these answers |

**Test.** `false_truncations.new_epoch_at_same_node` is expected to fail.
