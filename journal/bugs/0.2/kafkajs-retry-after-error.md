# kafkajs lost records after a retriable error

**Found by** a model-made review of the forwarding. In a model-made test with two cuts of 15 s, three producers lost 108, 791 and 3 records of successful calls.

**Cause.** An append that a node could neither store nor forward, in a long cut, under overload or on a full disk, got a retriable error.
[kafkajs's retry skips each node that has answered](kafkajs-loses-records-in-moves.md), and divides records without a key anew.

**Fix.** `KafkajsErrors` answers `UNKNOWN_SERVER_ERROR`, which kafkajs does not retry, so the call fails. kafkajs is recognized by the producer
epoch 0 in a batch without a producer ID, where kafka-python, Sarama and Java send -1. The rule begins with a connection's first request of several
records. A call with one record cannot be split, and keeps its retries.

**Cost.** The application has to repeat such calls. kafkajs refreshes its metadata only after a retriable error or a failed connection, so it also keeps
sending to a node that is cut off, for up to 5 minutes. That includes producers that send several records to one partition, which were not at risk:
a request does not show whether other nodes have got parts of the call. In the test, these producers stored nothing during the cuts.
The same holds if a former leader cannot reach the new one (`forwarding_links.kafkajs_across_failed_link`, expected to fail). The redirect that it used to send
is the error that loses records. Forwarding through a third node would fix that case, and was not built.

| Way to make it leave (read in the client's source, not built) | Why not |
| --- | --- |
| One retriable error after some permanent ones | That call can lose records |
| Close the connection | It connects again without a refresh, and a request that crosses the close can lose records |
| Another node reports a stored batch as unknown | The retry of that call ignores the failure of its part at the cut-off node |

**Limits.** Retriable errors remain in four cases: below format version 3, where each move needs them; for an unknown partition; for a connection that has had only
single records, which can be parts of larger calls; and for an idempotent kafkajs, which would reuse the sequences of a failed call.

**Tests.** `KafkajsErrorsTest`, and the case `forwarded_appends.kafkajs_send_in_long_cut`. Both fail without the fix.
`kafkajs_record_per_node_in_long_cut` and `kafkajs_leaves_cut_off_node` are expected to fail. The first sends the same requests as three calls of one
record, so its fix would give those calls the outage of the second.
