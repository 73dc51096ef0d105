# kafkajs lost a record in every move

**Found by** the compatibility tests, whose driver then avoided it. A model-made test on real processes lost 12 records in 12 moves.

**Symptom.** A `send()` for several partitions succeeded without the records of the one that had just moved, and stored others twice.

**Cause.** After an error, kafkajs 2.2.4 divides the call's messages again, but sends only to the nodes that have not answered yet
(`sendMessages.js`, `brokersWithoutResponse`). The new leader had answered for other partitions. Messages without a key are also
divided differently in each attempt, so any error can lose them.

**Fix.** The client must get no error. `ForwardingAppender` passes a refused append to the leader, in the order of arrival, and repeats
it for up to 5 s while the refusal is definite. kafkajs does not name itself and applications change its client ID, so this applies to
Produce 5 to 7 on connections without ApiVersions 3. The receiver drops a repeated frame, since these batches have no sequences.

A disconnection is an error too, and a restart or a retirement ends with one. So a stopping node closes its listener, half-closes these
connections, and executes their requests until the client closes. Whatever kafkajs sent before it saw the end is then stored, and its
next call fails before it sends anything. This came from reading the client. The window is short: four restarts with forwarding alone
lost nothing, and only the unit test shows it.

A model-made test of the first version found three regressions:

| Fault | Fix |
| --- | --- |
| A local append overtook forwarded ones when the partition returned, so kafka-python's records were reordered | All appends in flight go to one node. After a refusal the rest wait ([a later correction](forwarded-append-overtaken.md)) |
| The [deferred refusal](renumbered-batches.md) of an oversized record was a retriable error, on which kafkajs lost it | Refusals are not deferred for these clients |
| Without any error, kafkajs kept using a retired node, and hung when that lost power | A node that leads nothing reports one *stored* batch as unknown. The client refreshes its metadata, and its retry can only duplicate. An idempotent kafkajs is exempt, because it would reuse the sequences, and so can still hang |

**Cost.** A stop takes up to 1 s longer. Such a client pays one more round trip between nodes until it refreshes its metadata, within 5 minutes by default. While a
partition has no leader, the later responses of its connection wait up to 5 s instead of 250 ms. There is a new peer endpoint, which is
used from format version 3.

**Still open: a node that dies during the call.** The client's error is then a closed connection, and the only request
before its retry is Metadata. No answer to that is safe:

| Answer | Why not (read in the client's source, not built) |
| --- | --- |
| A new rack or ID for each node, so that kafkajs forgets who has answered | `BrokerPool.refreshMetadata` reuses the object of the bootstrap node, which can be the new leader |
| One node as the leader of everything | A consumer sends the same request, and its fetches would have to be forwarded too |
| A permanent error after a failover | The request does not show that a call is open, so it would fail unaffected calls and other clients |

**Tests.** `ForwardingScenarioTest` (`NOT_LEADER` without the forwarding), `ProduceTest.onlyAppendsThatCanBeFromKafkajsAreForwarded`,
and `system-tests/compatibility/run clients`, whose driver now sends all partitions in one call and repeats nothing until the kill.

**Cases on real processes:** `false_results.kafkajs_send_in_move` and `kafkajs_send_in_restart` (in `ProduceTest`:
`stoppingNodeStoresWhatKafkajsSendsBeforeItSeesTheDisconnection`). `kafkajs_send_in_kill` is expected to fail.

**Why no answer fixes the kill.** This is an argument from the source of 2.2.4. Let the bootstrap node B have answered its part of a call before
node A dies. `responsePerBroker` then has B's object, and loses an entry only when a request to that object fails, but the call sends it no further one.

1. If the retry gets a route to B's address, the pool maps it to that object, and the call succeeds without those records.
2. A route to another node does not suffice. The partitioner runs again, and gives some records without a key to B's partitions.
3. So Metadata must hide B or fail, until the call has used up its retries. The client asks any node, also on a new connection, in a request that is equal
   to a consumer's, and does not say which node is B. Every node would have to refuse every kafkajs client after each failure of a node, for the request
   timeout and all retries, which the server does not know.

Forwarding cannot help, because the records never reach a living node. The fix belongs in the client, which must track responses by partition.
