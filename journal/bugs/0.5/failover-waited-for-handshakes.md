# A failover waited for the handshakes of all clients

**Found by** model-made runs on a fleet with 5,000 TLS clients.

**How it showed.** A lost leader or zone stalled appends for 4 to 12.7 s. In a growth, one slow leader caused stalls of 3.6 s, although the brief allows 2 s in a move.

**Cause.** All producers connected to a new leader at once. After a failure the nodes redirected them at once. In a growth, the client library refreshed its routes after 300 ms without a response, and so left the gradual migration.

**Fix.** Producers [use their open connections](../../decisions/proxies-after-a-failover.md) until their turn.

**Cost.** A second hop for up to 20 s. A node that fails while the client still takes it for a leader of another partition is left after 1.2 s instead of 0.3 s.

**Test.** `FailoverScenarioTest`, `ProxyMetadataTest`, `ProxyTest` and `cases/failovers.py`.
