# A topic that was recreated at a former leader stopped librdkafka

**Found by** a model-made test that recreated a topic four times under load. 3 of 10 idempotent producers stopped with "unable to retry without
risking duplication/reordering".

**Cause.** [`LibrdkafkaGapErrors`](producers-of-recreated-topic.md) took a batch for a first attempt if the connection's previous response for that
partition was an acknowledgment. But the partition can have gone to another node and, by the recreation, come back. That node had redirected
the batch, which makes `UNKNOWN_PRODUCER_ID` fatal. An earlier directed test missed this, probably because a refusal for another partition refreshed the metadata.

**Fix.** The acknowledgment counts only if its partition still has the same route, which a deleted one keeps, and the producer has the same epoch.

**Cost.** In the other cases one batch fails after 5 s, and the producer continues. A connection tracks at most 1,024 partitions.

**Limit** ([removed in 0.4](../0.4/return-of-a-recreated-topic.md)). It still stops if it has learned of a leader that the topic had between two recreations, or before a move of the new
topic, and has not raised its epoch since. `stock_clients.return_of_recreated_topic_to_former_leader` shows the latter, and is expected to fail.
A node does not know a partition's earlier leaders, and without `UNKNOWN_PRODUCER_ID` every recreation would fail a batch of each producer.

**Tests.** `ProduceTest.librdkafkaGetsNoUnknownProducerIdAfterChangeOfLeaderOrEpoch`, and the cases `stock_clients.recreation_at_former_leader` and
`recreation_at_former_leader_of_idle_partition`. All fail without the fix.
