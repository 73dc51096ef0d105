# A leader whose host withholds CPU time hands over

**Problem.** In a season on 182 servers with 4 vCPUs, at 400,000 appends/s, the p99 and stalls of 14 to 55 s came from 2 to 4 of the 40 leaders, also without an operation. Their hosts took 1.5 to 2.3 cores for minutes.
They completed less than the offered load while their followers were mostly idle. The [slow-disk detection](slow-disk-detection.md) marked one node in that run, because an fsync took only 7 to 18 ms there.

The run had each machine's `/proc/stat` and mean append latency for every second. Of 13,501 seconds of leaders with over 1,000 appends/s, 570 had a mean above 100 ms.

| Steal, share of all processors | 0 to 5% | 10 to 15% | 20 to 25% | 30 to 35% | 40 to 45% | 50 to 55% | 60 to 65% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Seconds | 4,279 | 1,919 | 766 | 457 | 314 | 198 | 18 |
| Mean append latency: median, ms | 5 | 9 | 13 | 24 | 45 | 100 | 745 |
| The same: p90, ms | 10 | 46 | 47 | 76 | 269 | 816 | 1,832 |

A leader's steal correlates with that of 5, 30 and 90 s later by 0.74, 0.46 and 0.29.

## Triggers

Each was replayed on that record, and had to hold in every second of its period. A trigger is *needless* if the node's mean latency in the next 30 s was below 30 ms. Only a node's first trigger counts.
The replay cannot show how the successor would have done.

| Steal | Latency | Period | Nodes | Needless | Slow seconds after the trigger, of 570 |
| --- | --- | --- | --- | --- | --- |
| 25% | Any | 3 s | 44 | 28 | 514 |
| 40% | Any | 3 s | 21 | 8 | 398 |
| 25% | 25 ms | 3 s | 31 | 12 | 509 |
| **25%** | **50 ms** | **3 s** | 23 | 3 | 493 |
| 35% | 50 ms | 3 s | 18 | 2 | 399 |
| 25% | 50 ms | 5 s | 18 | 6 | 416 |
| 35% | 20 ms | 3 s | 27 | 13 | 420 |
| **35%** | **20 ms** | **5 s** | 21 | 5 | 381 |
| 25% | 100 ms | 3 s | 15 | 1 | 424 |

Latency alone was rejected: the leader of the busiest partition had 37 to 111 ms at a steal of 7 to 22%, and its load would follow the leadership.

## Decision

- A node reports its mean steal over six half seconds, and the mean append latency that five of them have reached. Either trigger in bold moves a leadership.
- The successor is the follower with the least steal, if that is at most half of the leader's. Nodes that share a machine report equal figures, so nothing moves there.
- A node hands over one group per 3 s, and gets no leadership for 2 minutes. A group moves again after 30 s at the earliest, when its clients have migrated. A new catalog leader forgets these delays.
- A follower with a steal of 25% and twice that of the other one campaigns last in an election, and the balancer gives it no leadership.
- The node is not `degraded`. That state names a disk, and raises an alert that asks for a repair.

**The first version on real machines** had only the first trigger, and asked for three transfers in a season on a part of the fleet. It had two faults.

- A leader with a steal of 30 to 50% and appends of 20 to 70 ms stayed, although its clients had a p99 of 200 ms: that latency omits the wait in the sockets. Hence the second trigger.
- One transfer, from the saturated leader of a new group, did not take place. A failed attempt is not logged; probably the leader missed its timeout of about 150 ms. When the next request was due after 3 s,
  the followers' steal had risen with their copies, so none was made until the node became `degraded` 6.5 s later. A request is now repeated in every pass for 1.5 s.

**Not built.** The first leader of a new group is not chosen by steal: the starved leaders had 2 to 203 ms per second while idle, and some of the fastest over 800. A quota of a control group is no steal, and is not detected.

**Cost.** Each transfer migrates the group's clients, whose appends pass through the starved node for up to 20 s. The node thread reads `/proc/stat` twice a second. It needs format version 5.

**Tests.** `StarvedLeaderScenarioTest`, `ProcessorStatisticsTest`.
