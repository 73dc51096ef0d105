# Extensions on one connection run in series

[Fixed in 0.4](../0.4/extensions-beside-silent-nodes.md). **Found by** a model-made comparison with release 0.2, which does not have it.

**Symptom.** Of 25 concurrent `create_partitions` calls of one librdkafka client, the later ones failed with `REQUEST_TIMED_OUT`.

**Cause.** An extension is [answered after 2 s](outdated-partition-count.md), a connection serves one such request at a time, and a change that has been queued
for 30 s counts as given up.

**Rejected.** An earlier answer brings back the outdated partition count, and a longer queue lets abandoned requests run. Starting the next request during the
2 s needs a second stage of completion between the catalog's client and the connection, which was not built.

**Test.** `concurrent_changes.pipelined_extensions_beside_dead_node` was an expected failure. Its control run names all topics in one request, and holds.
