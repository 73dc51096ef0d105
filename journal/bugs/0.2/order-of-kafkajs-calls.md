# Concurrent calls of kafkajs are reordered after a move (open)

**Found by** a model-made test of stock clients, on real processes.

**Symptom.** With up to 20 open calls and a `metadataMaxAge` of 2 s, later records were stored before earlier ones. None was lost.

| Inversions per run | 0.3 | 0.2 |
| --- | --- | --- |
| Defaults | 2, 0 | 45 |
| `maxInFlightRequests: 1` | 4, 8 | 125 |
| `idempotent: true` | 54, 38 | Not run |

**Cause.** After a refresh, new calls go straight to the leader, while earlier ones still wait in the client's queue for the former leader. An idempotent producer
numbers a batch only when it leaves that queue, so the later call gets the lower sequence.

**Why no server can fix it.** When the later call arrives, the earlier one may not have left the client, and nothing in the later one refers to it.

**Cases.** Both of `kafkajs_order` are expected to fail.
