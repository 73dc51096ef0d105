# Round trips above 1 s (open)

Found by a model-made reading of the code, and reproduced with a round trip of 1.2 s between real processes.

**Cause.** The [connect timeout](../../decisions/peer-transport.md) is 1 s. Many calls between nodes, such as those that spread routes, time out after 500 ms.

**Failed attempt.** With a connect timeout of 2 s the group elected a leader, and acknowledged a Produce request that was sent to it directly. But
`flotilla append` and `flotilla read` still hung, and `status` got no answer of the catalog. Longer call timeouts would delay every failover, so they would
have to follow the measured round trip. That was not built.

**Test.** `failed_links.long_round_trips` is an expected failure.
