# Fixed timeouts prevented elections and transfers

Found by a model-made test that delays fsyncs and packets.

**Symptom.** No leader was elected with fsyncs of 260 ms or a round trip of 350 ms. Under load, no leader could be replaced with 80 ms.

**Cause.** A candidate had at most 500 ms for two consecutive fsyncs and a round trip. A transfer needed a lag of at most 50 ms.

**Fix.** An election gets twice the last fsync's duration in addition. From the third term without a commit, `ElectionBackoff` extends
the timeouts linearly, up to 30 times, and only the rival with the lower ID retries early. Backoff alone failed: on a slow network the
early retries split every vote. The limits of a transfer rise by twice the quorum's own lag.

**Cost.** Repeatedly failing elections are retried more slowly, until an entry commits. A transfer in a slow group holds appends for one
replication round and an election.

**Tests.** `LeaderProgressTest`, and the cases `stalled_leaders.*_with_slow_syncs`.
