# A recreated topic that returned to its former leader stopped librdkafka

**Wrong guess.** The expected failure of [this limit](../0.2/recreation-at-former-leader.md) had begun to pass, so it looked fixed. But the test appended directly after the move, when the
previous leader [still forwards](../../decisions/gradual-migration.md) and redirects nothing. With 25 s between the two, the producer stopped as before. So it did after a second recreation.

**Cause.** `UNKNOWN_PRODUCER_ID` is fatal for a batch that another node has redirected. The node sent it whenever the route of the deleted partition was unchanged.

**Fix.** It also requires that the node has known no other leader of the new partition, and that the partition is in the first topic that was created since the producer's last acknowledgment.
Partition IDs are consecutive, so the second condition excludes a topic of the same name in between, without any history of names.

| Other option | Why it was not built |
| --- | --- |
| Never send that code | Each recreation would fail a batch of each producer, even in a cluster with one node |
| Store the batch if its predecessor was acknowledged on that connection | It needs a flag in the replicated append, for a rare case |

**Cost.** One bit per partition. If any other topic was created between two batches of a producer, its first batch for the recreated topic fails after 5 s, as it already does at another leader.

**Limit.** A node can miss a route that is replaced before a relay delivers it. A client would have to get that route from another node meanwhile.

**Tests.** `ProduceTest.librdkafkaGetsNoUnknownProducerIdIfRecreatedTopicHadAnotherLeader`. The cases `stock_clients.return_of_recreated_topic_to_former_leader` and
`second_recreation_at_former_leader` fail without the fix.
