# With TLS, a move delayed appends by more than 2 s

**Found by** a model-made test under load.

**Symptom.** 300 partitions with 5,000 clients moved to a leader with four CPUs and no connections, and appends took up to 2.8 s.

**Cause.** Only a new group got its partitions in [waves](../../decisions/slow-start.md). For any other, all clients connected in the same half second, to a JVM that completes
1,700 to 4,200 handshakes per second. The waves also followed the clock, so an operation that was paused across them resumed with all at once.

**Fix.** Moves have waves while their sources take 1,000 appends/s or more. Below that, fewer clients than that are redirected per second. Wave N releases at least N
partitions, so a single one does not wait. A paused operation starts its waves again.

**Not built.** Threads for handshakes: all four CPUs were busy already.

**Result.** The longest append took 200, 605 and 532 ms, and 1,309 ms at five times the rate (one run).

**Cost.** The handoff of a move, a rebalance or a shrink under load takes about 6 s instead of under 2 s ([figures](../../../docs/performance.md#the-season)).

**Tests.** `OperationTest.partitionsLeaveOnlyBusyGroupInWaves` and `resumedOperationContinuesInWaves`, and the case `overload.move_with_tls_clients`.
