# Waiting requests exhausted the heap

**Found by** a model-made test of the guards. 1,200 connections each waited for 4,000 empty partitions, and the leader
exited with `OutOfMemoryError` (256 MiB). The same test read that nothing bounded the parsed requests that wait for the
catalog or a coordinator.

**Cause.** Only retained fetch sessions had a limit. Every connection could hold a parsed request of any permitted size.

**Fix.** A request other than Produce reserves a multiple of its size before it is parsed (`RequestMemory`), unless
that is at most 32 KiB. Fetches, requests for the catalog and the others have separate budgets, so an unavailable catalog
does not stop readers. Frames that wait have a budget apart from that of Produce, so they do not delay appends.

A request that waits for other clients must not keep its reservation: the JoinGroup that ends a rebalance would wait for
those that wait for it. JoinGroup and SyncGroup release it once the coordinator, which has its own limit, has them.
A waiting Fetch without a session exchanges it for permits per partition. Without permits it does not wait, and after an
empty response its connection pauses, so that the client does not spin. These permits are apart from those of sessions,
which are held for as long as a client likes.

A model-made test of this fix found that commits of unreachable consumers kept their reservations for the 30 s in which the
node waits for their TCP acknowledgment. That check now fails after 2 s, with a retriable error, if other requests wait
(`commitOfAnUnresponsiveClientYieldsItsReservation`).

**Cost.** A large request takes one more task of the event loop. Beyond the permits, new records reach a consumer up to
250 ms later. The factors are computed from object sizes, not measured.

**Tests.** `RequestMemoryTest` (`largeRequestWaitsUnparsedAndDelaysNoOtherKind`,
`fetchBeyondTheLimitOfWaitingPartitionsIsAnsweredWithoutWaiting`, and `largeJoinsDoNotWaitForEachOther` for the
deadlock); the case `memory_limits.waiting_fetches`.
