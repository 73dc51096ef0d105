# The CPU time of an idle node

**Problem.** The goal is 2% of a core. The node thread of a member of one group woke 172 to 185 times per second and
used 2.5 to 3.0% (32 vCPUs at a load average of 70). The cost is that of waking up, not of the work.

**Changes.** The Raft tick is 25 ms, as in the simulator, while the WAL is unchanged and every group has a leader, and
10 ms otherwise. Periodic tasks run at multiples of their intervals, so they share wake-ups. Together they left 102 to
115 wake-ups per second; they were not measured separately. A tick of 50 ms was rejected: a heartbeat that another event
sends between two ticks could then be followed by a gap of 100 ms.

**Result: a miss.** On virtual machines with 4 vCPUs, after a load, an idle node uses 3.2 to 5.1%:

| Thread | Wake-ups/s | % of a core |
| --- | --- | --- |
| Node thread | 102 to 115 | 1.4 to 2.3 |
| Shenandoah's periodic task and control thread | 205 | 1.2 to 1.9 |
| Disk space measurement | 20 | 0.2 to 0.3 |

`-XX:-ShenandoahPacing` removes the second row, and the large runs used it. It is not in the launcher: JDK 25 prints a
deprecation warning for it, and its effect on a full heap was not measured. It would not reach 2% alone.
Below that, idle groups would have to stop their 50 ms heartbeats, which slows the detection of a silent leader.
