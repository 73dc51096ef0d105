# Elections with many nodes or segments

Both were seen on release 0.1, in model-made measurements. Neither was reproduced on release 0.3, and no change was made for them.

## 120,000 segments

A move caused two elections. The case `scale.move_beside_many_segments` gives one group that many segments on real processes,
and moves 300 partitions under load. It had no election in one run on a busy machine.

## 100 nodes join 1,000

The catalog had 16 elections on 110 machines, whose tunnel [dropped packets](../../decisions/route-distribution.md#1000-real-nodes) at 45,000 per second.
The simulator ran 1,000 nodes with 333 groups and 100,000 partitions, the default timeouts and links of 1 Gbit/s. One node joined every 50 ms,
and the cluster then grew to 366 groups. Each row is one run.

| Frames per second that a node can send | Busiest node while nodes join | Dropped frames | Elections of the catalog |
| --- | --- | --- | --- |
| No limit | 56,000 per second | 0 | 0 |
| 30,000 | 41,000 per second | 19,106 | 0 |

In both runs the catalog's term rose by three earlier, around the creation of the topic. The cause was not examined; a simulated link has one queue for
heartbeats and bulk data. The simulation has no CPU cost, no TCP retransmission and no clients, and a relay still sends as many
frames as on those machines. So it does not show that the fault is gone. A run needs 10 GB and 8 to 15 minutes, so it is not a test.
