# Any node forwards, and kafkajs sees one leader

**Problem.** kafkajs splits a call by leader, and [its retry skips each node that has answered](../bugs/0.2/kafkajs-loses-records-in-moves.md).
Release 0.3 hid most errors from it. Ten cases on real processes still failed: losses in a kill and after an error, a stalled idempotent producer, a
[deliberate duplicate](../bugs/0.2/duplicates-of-forwarded-appends.md), [reordered calls](../bugs/0.2/order-of-kafkajs-calls.md) and three outages.
The earlier arguments that no server can fix this assumed that a call has several requests.

**Decision.** Metadata 6 names the answering node as the leader of every partition, and that node forwards Produce, Fetch and ListOffsets. A call is
then one request, so every error and disconnection is safe. All ten cases held at their first complete run. The node with the connection checks the
permissions, before it forwards and again before it sends records.

## Appends

| Option | Result |
| --- | --- |
| One call per append, with run IDs (0.3) | With the simulator's new workload, 3 of 100 seeds stored a batch twice or out of order. All three began at an old format, and so used this protocol. By its code, the receiver forgets what it has seen when either side restarts, and the simulator can deliver a frame after that. TCP cannot |
| One append in flight per partition | Not built: one batch per commit for a client that pipelines |
| Retransmit batches, and drop repeated sequences | Not built: a slow link gets every batch again, and a retransmission can outlive the refusal of its predecessor |
| **Sessions, predecessors and probes** | 250 seeds passed |

- A link opens a session with a random ID, so no later process accepts its frames. A dead leader gets no batch without one, so the outcome stays known.
- All connections share the link, and the appends of one burst share a frame. So do the results.
- An append names its open predecessor. The leader takes it only if that one is stored, or was taken in the current leader epoch. This rule replaces the
  special order of forwarded appends in the queue of held appends.
- After 100 ms the link asks for overdue results. The leader repeats them, and refuses permanently what has not arrived. So a cut below 5 s leaves no outcome unknown.
- After a refusal, the pipeline waits for all its outcomes and starts again with the oldest append. A batch with sequences is also repeated once after an unknown outcome.
- Memory has three bounds: the budget of open Produce requests, 8 MiB in flight per link, and an eighth of the leader's heap.

## Reads

kafkajs has no fetch sessions, so the leader keeps no state between polls. A poll asks every leader without waiting, then waits at all of them, and cancels
the other waits at the first response. Room in the response goes by the order of the positions, because the local leader would otherwise always win.
`NOT_LEADER` is repeated inside the poll, since kafkajs answers it by joining its group again.

## Leaving a node

kafkajs sends Metadata to a random connected node. Naming another leader on an open connection would leave it connected to two, and each refresh could change
the leader with calls in flight. So the response that names another node also closes the connection. A stopping or retired node first refuses a whole request,
which stores nothing. An isolated node refuses Metadata, so it closes during a request, which makes kafkajs forget it.

## Wrong guess

Request versions alone do not identify the clients of Metadata 6. By its source, Sarama sends that version when it is configured for Kafka 2.0, and its other
requests need not match. So a node also remembers the address and client ID to which it has named a single leader, and forwards all their requests.

## Beside release 0.3

Such a node serves no forwarded read, so a single leader would stop consumers. Until `upgrade finish`, kafkajs gets the real leaders, its appends use the old
protocol, and its retriable errors stay permanent. A connection keeps that rule until it has been shown its single leader. The drain at a stop remains too, and now
also gives a client the time to be redirected. The topology does not say which releases run, so the switch cannot come earlier.

## Cost

- One more hop for most records of these clients ([measured](../experiments/cost-of-forwarding.md)), and all of one client's traffic on one node.
- A partition without a leader delays the responses of its connection by up to 5 s.
- A retry repeats the whole call, so a failure in one partition duplicates the others' records unless the producer is idempotent.
- kafkajs's admin client sees neither the real leaders nor that a partition has none.
- Java 2.0, and Sarama configured for it, get a single leader too. They keep several connections, so a refresh can change it.

**Tests.** `ForwardingScenarioTest`, `ForwardedReadScenarioTest`, `ClientProfileTest`, the checker `ForwardingKeepsOrder`, the defects `forward-*`, and the cases
in `forwarded_appends`, `forwarded_reads`, `forwarded_order`, `forwarding_links` and `kafkajs_order`.
