# With fetch.min.bytes, every Fetch of a backlog waited

**Found by** a model-made test of the Kafka protocol. A Java consumer with a minimum of 1 MiB read 1.5 MB/s.

**Cause.** The minimum is reduced to the response's limit, which whole batches almost never fill exactly.

**Fix.** A poll ends as soon as one of its reads stops before the end of its partition.

**Cost.** A response can be below the minimum before its wait has ended, also at the end of a segment.

**Tests.** `PollFairnessScenarioTest.pollOfBacklogDoesNotWaitForMinBytes`; the case `stock_clients.backlog_with_fetch_min_bytes`.
