# Abandoned requests used the quota

**Found by** a model-made test of release 0.4, on real processes.

**Symptom.** With the failover timeouts, one burst of 10 s of its quota blocked a producer at a tenth of that quota for good. About 12,500 records were stored for 3,200 sent ones.

**Cause.** The requests of a closed connection stayed in the `DelayGate`, and were charged and executed later. So each retry timed out too.

**Fix.** A connection whose input has ended is closed if its first request waits for a quota, and is a Fetch or a Produce request that expects a response.

That is not enough, because the FIN of a client with a backlog is behind a full receive buffer. So a Produce request that has waited for 250 ms in an unread socket
first gets the probe of admin requests, which a closed socket answers with a reset. It holds its bytes of the quota meanwhile, or all waiting connections would pass together.
A check that ends without a proof lets the request pass.

| Not built | Reason |
| --- | --- |
| Refunding a request whose response cannot be delivered | A client that disconnects would have no limit |
| Refusing a request near its timeout | A producer without retries would lose records that a wait stores |
| Dropping other waiting requests | A commit or a LeaveGroup before a client's exit should take effect |

**Cost.** Such a request takes a round trip more, and up to 40 ms for a delayed acknowledgment. The quota's rate is unchanged, since it saves up a second.
A client that shuts down only its output loses its throttled requests, as under an overload.

**Tests.** `QuotaTest.abandonedRequestsUseNoQuota`, with the FIN in front of and behind a full buffer, and the cases of `quota_timeouts`.
