# A retry without sequences can follow a later batch (open)

**Symptom.** librdkafka without idempotence sends record 1 to the previous leader, and the request is delayed. The client refreshes its metadata, and sends
record 2 to the new leader. The log then has 0, 2, 1, even with `max.in.flight=1`, which limits only one connection.

## Why no server can fix it

Take two runs. In the first, the client has sent batch 1 to the previous leader, and none of its bytes has arrived. In the second it has sent no such batch.
Batch 2 has no producer ID and no sequence, so all nodes have received the same bytes in both runs, and must act alike.
In the second run they must store batch 2 within the client's timeout. So they store it in the first run too, whose delay can be longer. Batch 1 then arrives, or its retry does:

| Answer | Result |
| --- | --- |
| Store it | Reordered |
| Refuse it with a retriable error, as the [fence](../../decisions/clients-that-switch-leaders.md) does | The retry goes to the new leader, where it looks like a new batch. Reordered |
| Refuse it permanently | The order holds, and a planned move fails records. After a failure of the previous leader no node sees the first attempt, so this does not cover that case |
| Refuse each batch whose timestamps are lower than the client's last ones | Applications set timestamps, and the two can share a millisecond |

The [delays at the new leader](../../decisions/gradual-migration.md#order) keep the order if the request is at most 20 ms late. A longer delay moves that bound, and adds as much to each switch.

**Kafka** has the same limit. The documentation of its Java producer warns of reordering after retries without idempotence, at `max.in.flight.requests.per.connection`.
A Kafka broker redirects at once, so there it needs no delay. That was not run.

**Test.** `forwarded_order.request_that_crosses_refresh` is expected to fail. Its control run enables idempotence.
