# A window for appends that follows the node's rate

## Problem
Removing the quadratic scan of the append queue did not end the collapse. `cases/surges.py::test_saturated_cpu[new]` puts three nodes on one CPU and offers 60,000, 120,000 and 500,000
single-record batches per second. Before this change it had 41 elections in three surges, the surges were acknowledged in only a few of their seconds, and a separate client at
500 appends/s failed a quarter of its appends.

The only bound on work in progress was memory: a sixteenth of the heap, or 140,000 small appends with 1 GiB. That is seconds of work. Netty puts a due timer behind the queued tasks,
so heartbeats waited for it, and so did the followers' answers. The refusal in `AppendQueue` came too late, and applies only to timeouts below 20 s.

## Options
| Option | Result |
| --- | --- |
| A smaller fixed budget | Not built. A size that is 50 ms on a starved CPU limits a node with slow disks to a few MB/s |
| Refuse all excess at once, with a retriable error | Not built. A refusal costs the parsing, clients repeat it after 10 ms, and each refused batch makes the next ones of its partition sequence gaps, which are replicated in vain |
| A window per group, in `AppendQueue` | Not built. The backlog would then sit in a FIFO behind the parser, without the client's identity, and forwarded appends would not pass it |
| A window per event loop: the completion rate times a target delay | Chosen. Waiting costs nothing, and one rule covers CPU, links and disks |

## Details that were needed
- **The target includes the unloaded latency,** or a slow disk shrinks the window to its minimum. It is taken from requests that start in an almost empty window, and a probe empties the window when none has for 5 s.
  The first version stored only 1,600 to 1,900 records of 2 KB per second with WAL writes of 100 ms, and the window was blamed. That was wrong: a write has at most 512 KiB, so this was near the capacity.
- **The unloaded latency can run away.** The second version counted a request as unqueued after the window had reopened for lack of progress. Each stall then raised the base, and the next queue was longer:
  the latency of a separate client rose from 0.3 to 1.7 s within one surge. Now only a success settles the queue for this purpose, and the base at most doubles per interval.
- **Twice the WAL's mean latency is a lower bound of the base.** With 3,000 clients at 10,000 appends/s on a busy shared disk, the p50 was 130 to 570 ms while the nodes used under one core. A model of a disk whose fsyncs vary
  reproduced such a backlog: each fast fsync reset the base, and the window fell to its minimum. In six variants the mean latency was 123, 343, 352, 673, 49 and 3,257 ms, against 115, 216, 245, 394, 24 and 74 ms without a window.
  The first fix took the mean of the unqueued requests ("Base the append window on the mean unloaded latency"). It matched the model without a window, but all four real surges then failed, one with 16 elections.
  The likely cause is that a request that starts in an empty window ends with the burst behind it, so the mean includes the queue. The WAL's own latency does not. With the WAL's mean as the bound, the model's latency was still up to 28% higher than without a window; with twice the mean it is within 3 ms. [On real processes](../bugs/0.4/degraded-busy-leader.md#the-other-surges-on-the-final-window), its surges held.
- **Twice the mean round trip to the followers adds to that bound,** because [jittery links](../experiments/stalls-on-jittery-links.md) shrank the window in the same way.
- **A request stops counting when a later one succeeds.** Otherwise a group in an election fills the window for the healthy ones. If nothing succeeds for an interval, the window reopens.
- **A large request is admitted before it is read,** so that the link carries no request that will be dropped. It counts for half the target delay, because 100 senders that each need a second would otherwise fill the window.
- **FIFO fails when the queue is longer than the clients' timeout,** since every request that is served is already given up. So a request that has waited for half of its timeout is refused, with those pipelined behind it.
  The first version closed the connection instead, which saves the parsing. With 200 librdkafka producers at twice a link's capacity, the leader then accepted about 115 connections per second, against 20 to 90 with refusals.
- **A minimum size of 256 KiB wasted a congested link.** The followers' answers share the link with the clients' requests and get lost, so the mean latency is far above the lowest one. The leader sent 1 to 4 MB/s during
  that surge, and 3 to 9 without any window. The minimum is now 1 MiB, and a batch counts as 1.5 KiB more than its size, which keeps the minimum at about 560 small appends for a starved CPU.
- **The queue shrinks when another client passes it.** That client waits for no turn, but still for the admitted work.

## Cost
A request costs one small object. After a rise of the unloaded latency, the window needs a few intervals to grow, and a probe every 5 s of lasting overload shrinks it for about two round trips.
A group that stalls while only large requests arrive limits the others on that node to one window per 100 ms, until its requests fail.
