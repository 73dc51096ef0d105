# A heartbeat succeeded while the removal of its member awaited its commit

**Found by** seed 9401694 on 7847dc4.

**Symptom.** A member was unknown 246 ms after a successful heartbeat.

**Cause.** Its session had expired during a disk stall, and the append of its removal timed out. The same leader loaded the log again, without
that entry, and confirmed the heartbeat by the unchanged end offset. The entry committed afterwards.

**Fix.** While the log ends at the offset of an append with an unknown outcome, in the same leader epoch, the coordinator confirms its
state with an empty entry. Only one of the two can get that offset.

**Rejected.** Waiting for the end offset to change: that never happens if the append was not proposed.

**Cost.** One append after such a timeout.

**Test.** `ConsumerMembershipTest.noHeartbeatSucceedsWhileRemovalAwaitsCommit` got `NONE` before the fix.
