# Readers that stopped reading delayed all others

**Found by** a model-made test of overload. Twenty connections with unread Fetch responses raised the tail readers' p99 from 9 ms to 2 s.

**Cause.** Every Fetch waited for the response budget, until the stalled connections were closed.

**Fix.** A connection whose previous poll read at most 16 KiB polls again with that limit, which is within its own allowance. If the first batch is larger,
it is dropped and the next Fetch waits, so no client spins.

**Cost.** None measured. A first Fetch, and readers of larger responses, still wait up to 2 s.

**Tests.** `BackpressureTest.tailReaderDoesNotWaitForTheResponseBudget`; the case `overload.stalled_readers`.
