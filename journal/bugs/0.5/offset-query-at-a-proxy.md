# A librdkafka producer's offset query failed at its proxy

**Found by** a model-made test of the proxies after a failover, before their release.

**Symptom.** After a leader was killed, `rd_kafka_offsets_for_times` of an idempotent producer failed with `FENCED_LEADER_EPOCH` for up to 12 s, until that producer's turn to change its node.

**Cause.** A proxy names itself with an epoch one below the real one. librdkafka sends that epoch in ListOffsets, the proxy forwarded it, and the leader fenced it. Each refresh returned the same epoch.

**Fix.** A connection on which the node has named itself as a proxy has its ListOffsets served without an expected epoch. The leader still confirms its leadership for each.

**Cost.** None.

**Tests.** `ProxyMetadataTest.proxyIgnoresEpochOfOffsetQuery`, and the case `proxied_offset_queries`.
