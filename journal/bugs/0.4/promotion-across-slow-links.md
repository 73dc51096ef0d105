# The learner of an overloaded group was never promoted

**Symptom.** In [the season at 400,000 appends/s](../../experiments/performance-goals.md#the-season-at-400000-appendss), the busiest group's learner had its history, and was reported as unreachable or slow for 106 s.
That group's appends had a p99 of 0.7 to 2.4 s. Its logs no longer exist, so the causes below come from the message and from reproductions.

**Causes.** Two fixed limits of 300 ms applied to a learner, however slow the voters were.

1. The leader's query for the learner's readiness travels behind the entries, and waits for the learner's fsyncs. Its timeout gives exactly the reported message.
2. A learner had to lag by at most 300 ms for a whole second, unless slow fsyncs of the leader explained more. A relayed learner's round has three hops, so 100 ms per hop made that impossible.

**Fix.** The timeout is 1.2 s. A late response is as good as a prompt one, because the leader compares its index with the latest adoption when it arrives.
The limit of the lag rises by 1.5 times the quorum's lag, by at most 2 s. [An earlier fix](../0.2/promotion-with-slow-syncs.md) had excluded slow links, when a learner still took the leader's bandwidth.
The suspension of learners without a relay keeps the former limit.

**Cost.** While the quorum is slow, a learner can be promoted with that much more lag. A learner that is slow by itself is refused as before.

**Tests.** `LeaderProgressTest.promotionLimitFollowsNetworkDelayOfQuorum`, `PromotionScenarioTest`, and the cases of `busy_learners`.
