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

## On real processes

Four nodes with TLS and 4 CPUs each, beside other work, with the leader being replaced. The kernel had no netem, so a TUN device delayed the packets between nodes by 1 ms,
and stalled each direction of each link for 30 to 130 ms about once per second. One run each, with the fix:

| Appends/s | Further delay | Result |
| --- | --- | --- |
| 30,000 | None | Replaced, and verified |
| 60,000 | None | Replaced in 15.7 s, after six rounds that began with 346 MB. Verified, no failed append, p99 240 ms |
| 30,000 | 130 ms each way | **Not replaced in 60 s.** It is an expected failure |

In the last row the group itself was overloaded, with a median of 24 s and several elections. The learner copied about 13 MB/s, close to its window of 4 MiB per round trip, while the group appended about 11 MB/s.
Its rounds did not get below 62 MB. A window that grows with the round trip needs a memory budget that grows with the heap, and was not built.

**A wrong first setup** forwarded packets of 1,500 bytes in Python, which overloaded the emulator and the group. The old code then failed with "has not kept up", and once copied at the pacer's floor, 0.5 MB/s above the
append rate. So a learner on a link that is really congested still gains only 512 KiB/s.
