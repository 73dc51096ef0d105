# Forwarding repeated and reordered records without a fault

**Found by** a model-made comparison of stock clients on 0.2 and on the [fix for kafkajs](kafkajs-loses-records-in-moves.md), on real processes.

**Symptom.** A move or `node maintenance start` stored one batch of kafkajs or kafka-python 2.0.2 twice. At a refresh of its metadata,
kafka-python's next batch overtook a forwarded one, although it had no retries. 0.2 did neither.

**Cause.** The forwarding took kafka-python for kafkajs. And every node that led no partition reported one stored batch as unknown, to make
the client leave.

**Fix.** A batch with the producer epoch -1 is not from kafkajs, and is redirected as in 0.2.

**Cost.** With its default of no retries, kafka-python fails records in a move again.

**Still open.** kafkajs repeats that batch. Only an error or a disconnection makes it refresh its metadata. An error for a batch that
is not stored can lose records, and so can the end of a node that it still uses. We tried to report the batch on fewer nodes, and undid both attempts:

| Nodes that report it | Outcome |
| --- | --- |
| Retired ones (76317bd) | kafkajs kept its queue for a stopping node. `forwarded_appends.queued_kafkajs_sends_in_restart` lost 815 to 1,393 records in five of five runs |
| Retired and stopping ones (248538a) | A model-made test switched off a node in maintenance, and each producer lost 2 records |

**Tests.** `ProduceTest.onlyAppendsThatCanBeFromKafkajsAreForwarded`, and the cases of `forwarded_order`, `planned_stops` and `retired_nodes`.
