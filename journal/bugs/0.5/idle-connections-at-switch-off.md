# Idle connections outlived a replacement

**Found by** a model-made measurement of release 0.4 with stock Java producers: the second in which `node replace --wait` returned and the node was switched off had a p99 of 60 to 329 ms, against 17.
Reading the clients' behavior then led to a worse case. A producer that sends nothing during a replacement or a maintenance keeps its route and its connection. If the node then loses power, its next append waits for
the request timeout: librdkafka had none of four appends acknowledged within 10 s.

**Cause.** The operation waited only for clients that were sending. Their idle connections stayed, and the Java client and librdkafka request Metadata whenever a connection closes. So the switch-off made all of them refresh at once.
With 5 s between the return and the kill, the spike followed the kill. The generator's 100 producers then used 0.7 CPU-seconds more in that second, with 1,000 partitions and the C1 compiler only. The leader's threads showed no rise.
So on one machine the spike is the clients' CPU time. With thousands of clients it would also be that many responses at once, which was not measured.

**Fix.** When its migration has ended and it leads nothing, a node that retires or is in maintenance closes the idle connections of these two libraries, over 20 ms per connection and at most 3 s. The operation waits for that.
A client's time follows from its identity and the wall clock, so that the nodes of a shrink cause one refresh together.

| Option, not built | Why not |
| --- | --- |
| Close each connection as soon as it is idle | A fleet's client sends twice a second to each leader. The closures would overtake the paced redirects, and thousands would connect within seconds |
| Close with the redirect | The client's refresh can use that very connection |
| Close the connections of all clients | The others notice a closure only at their next request, and kafkajs has its own drain |

**Numbers.** Three TLS nodes and a spare on 3 CPUs, 100 Java producers on 3 others, 1,000 appends/s to 1,000 partitions, C1 only, data in memory, a busy machine. The builds alternated, and all runs verified.

| | Before | After |
| --- | --- | --- |
| p99 of the 3 s after the kill, ms | 344, 248, 84 | 17, 68, 6.5 |
| The replacement, s | 4.6, 4.7, 3.8 | 6.8, 7.2, 6.7 |
| p99 of the migration's worst second, ms | 1,229, 946, 317 | 1,114, 1,311, 287 |

The last row is not improved. The permits let these 100 producers switch within 0.7 s, and their handshakes and refreshes then need most of the generator's CPUs. 200 librdkafka producers had at most 99 ms in a growth.

**Cost.** A retirement or `node maintenance start --wait` takes up to 4 s longer if such clients are connected. SIGTERM alone still closes all connections at once.

**Tests.** `migrations.idle_librdkafka_leaves_in_replacement` and `idle_librdkafka_leaves_in_maintenance`, which both failed before.
