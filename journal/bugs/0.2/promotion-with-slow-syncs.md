# No learner was promoted while every fsync was slow

Found by a model-made reading of the code.

**Symptom.** With fsyncs of 200 ms on all nodes, a replacement under load never ended.

**Cause.** An entry waits for the running fsync and then for its own, but the limit of a learner's lag was fixed at 300 ms.

**Fix.** The limit rises by twice the lower of the quorum's lag and the leader's last fsync, by at most 2 s. So neither a slow link nor a slow
disk of the leader alone raises it. The quorum lag at which learners are suspended rises likewise.

**Cost.** A learner can be promoted with that much more lag.

**Tests.** `LeaderProgressTest.promotionLimitFollowsSyncLatencyOfQuorum`, and the case `stalled_leaders.promotion_with_slow_syncs`.
