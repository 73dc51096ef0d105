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

**Why the stopping node cannot decide.** This is an argument from the source of 2.2.4. The client sends to the node until a request fails, so one can
always cross the close. Its retry reaches the new leader only if that node has not answered another part of the call, which no request shows.

| The crossing batch is | If the retry is sent | If it is skipped |
| --- | --- | --- |
| Not stored | Correct | Lost |
| Stored without its producer ID | Stored twice | Correct |
| **Stored with its sequences** | Correct | Later calls fail |

Only the last row neither loses nor repeats a record. Accepting other records under the used sequences would end the failures, but a retry of
records without a key has other records too, and some of them are stored.

**Test.** `forwarded_appends.idempotent_kafkajs_after_restart` is expected to fail.
