# Java producers never recovered from a surge

**Found by** a model-made test under load, with links of 100 Mbit/s.

**Symptom.** After a surge of 10 s, 200 producers with `request.timeout.ms=1000` got no acknowledgment again, at half the capacity.

**Cause.** The queue of appends was limited in bytes, which were 10 s of that link. Each client timed out and sent its batches again, and
each copy was replicated before it was recognized as a retry ([the same storm](../../experiments/retry-storm.md) with our own client).

**Fix.** `AppendQueue` refuses an append with `NOT_ENOUGH_REPLICAS` if the oldest open one has waited for a quarter of the request's
`timeout_ms`, and more than 1 MiB is behind it. A refusal costs no replication, and keeps the connection.

**Not built.** A fixed limit on the delay would give errors to clients that can wait 30 s, and kafkajs can lose records on an error. The
size condition spares a group that has merely stalled. Dropping the batches of closed connections was not needed, and a client
may close its side before it reads its responses.

**Cost.** Under overload, clients with short timeouts get refusals while others wait. The first version [starved them](starvation-beside-backfill.md).

**Tests.** `BacklogScenarioTest`, and the case `overload.recovery_after_surge`.
