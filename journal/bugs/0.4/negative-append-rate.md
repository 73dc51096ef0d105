# A negative append rate stopped a node during a recovery

**Found by** seed 402571 of the simulator: `IllegalArgumentException` in `AdaptiveRate`, whose maximum was -5 × 10^13 bytes/s.

**Course.** A recovered group's survivor had missed the move of two partitions to another group, and had their unconfirmed last appends above the gap, at offset 10^12.
The reconciliation dropped those ownerships. Within the same second, which is one sample of `LoadMeter`, both partitions moved back with their true end offsets.
`countRecordsFrom` of the previous end offset was then -10^12. The leader reported the resulting rate to a learner, which added it to its limit for copies.

**Fix.** No record follows an offset beyond the end, so the count is 0. The planner's loads come from the same count.

**Rejected.** A lower bound in the rate limiter: it would have left negative loads in the planner and in `status`.

**Test.** `GroupStateTest.countsNoRecordsBeyondTheEndOffset`. The seed passes with the fix on its commit.
