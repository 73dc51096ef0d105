# The light client

## Problem

The reference workload has 5,000 idempotent producers over 4,000 partitions. The stock Java producer
has a thread and a metadata copy per instance, and its cost per send grows with the partitions that
it has written to, so the load generator would be measured instead of the server.

## Decisions

- **Shared event loops and one metadata cache, but a producer ID and connections per producer.** The
  server sees as many producers and sockets as in production. It does not see their Metadata
  refreshes: one process sends at most 40 per second, where 5,000 stock clients would each send their
  own. That load has to be tested with `--client stock` or many processes.
- **An idle partition costs a producer one map entry** (epoch and next sequence). Queues exist only
  while appends are unfinished, so nothing scans partitions.
- **One batch per request.** Packing several partitions into a request would flatter the server, since
  nearly every request of the reference workload has one record. Records are batched only when they
  wait behind five batches in flight, or are submitted before the event loop runs.
- **After a failed attempt, drain and then resend the whole window.** Resending single batches would
  need ordering across two connections. Draining costs at most one round trip, or the request timeout
  on a silent node, where it would be paid anyway.
- **The producer epoch is per partition.** Giving up a batch leaves a gap in the sequence. A new epoch
  for that partition alone closes it and fences delayed copies, without touching batches in flight
  to other partitions, which could no longer be deduplicated under a new epoch.
- **"Possibly stored" is sticky, and refusal is an allow list.** A batch is reported as refused only
  if no attempt was written without an answer and every answer had a listed error code.
- **The request timeout counts from the last received byte.** With a timeout of 1 s from the send, an
  overloaded node would lose all its connections and then receive every request again.
- **Backoff is an eighth of the time since the first failure,** from 10 to 250 ms. It adds at most
  12.5% to an outage of 80 ms to 2 s, where doubling can add 100%.
- **Fixed request versions** (Produce 10, Fetch 12, Metadata 12) and no ApiVersions exchange, which
  saves a round trip per connection. Brokers older than Kafka 3.7 are not supported.

The alternatives above were reasoned about, not built.
