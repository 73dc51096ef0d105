# An idempotent kafkajs fails permanently after a restart (open)

**Found by** a model-made test of restarts with SIGTERM. Producers that awaited calls for seven partitions got only
`OUT_OF_ORDER_SEQUENCE_NUMBER` afterwards. One partition per call is not affected.

**Cause.** This client cannot be made to leave a node, because it rolls its sequences back after any error. So a request can cross
the half-close. The node stores it, the client rolls back, [its retry skips the new leader](kafkajs-loses-records-in-moves.md), and
later calls reuse the sequences. By the client's source, a request that fails before it is sent is lost instead.

| Attempt | Result |
| --- | --- |
| Half-close directly behind a response that leaves no request open | Two of three producers still stalled, so it was removed |
| Do not store what crosses the half-close | Not built: the call would succeed without its records |

**Test.** `forwarded_appends.idempotent_kafkajs_after_restart` is expected to fail.
