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
  need ordering across two connections. Draining costs one round trip, or the closing of the
  connection if the node is silent.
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

## A request timeout alone was not enough

I expected a frozen leader (SIGSTOP) to cost one request timeout of 1 s. On six local nodes the longest
stall was 2,619 ms. The likely cause: after the timeout, the retry was due in 10 ms, before the
metadata refresh had finished; the frozen process's kernel accepted the new connection, and the
append waited for a second timeout.

Now a connection that has been silent for 300 ms requests a refresh every 50 ms, and closes as soon
as the partition of its oldest request has another leader. The longest stall over three freezes was
629 ms. The runs are not strictly comparable: 10,000 and 5,000 appends/s, on a machine with a load
average of about 50.

## Other measurements

Six local nodes on the same busy machine:

- After `kill -9` of a leader, the longest stall was 417 and 419 ms in two runs. In the second, peers
  saw the sockets close only 228 ms after the signal, presumably once the kernel had released the
  process's memory. The election took 23 ms. The remaining 170 ms are route distribution, the
  metadata refresh, backoff and reconnection, and were not separated.
- One producer wrote 1,000-byte records to one partition at 112, 162 and 150 MB/s.
