# At a connection limit, clients with TLS stopped or were locked out

**Found by** a model-made test of release 0.4.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Of 12 kafkajs consumers, 300 ms away, one or two stopped with "authentication failed: Closed connection" | A new connection displaced any unauthenticated one after 1 s, which five round trips exceed. kafkajs retries a disconnection before SCRAM, but not during it | SaslHandshake gives a connection 5 s more, once |
| kafkajs producers with certificates that had only connected filled the limit of their address for good | Such a connection stays on its handshake loop, and only the serving loops evicted idle ones | The accepting handshake loop evicts too |

A longer grace period for all connections would have let silent sockets hold the port for longer.

**Cost.** A caller without credentials can keep a connection for 5 s instead of 1 s, unless its address has 16 more than the new one's. A refusal can close two idle connections of its address instead of one.

**Tests.** `connection_limits.eviction_during_scram`, `.idle_connections_with_certificates`.
