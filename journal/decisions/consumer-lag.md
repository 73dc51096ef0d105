# Consumer lag is measured on demand, by the coordinators

**Problem.** The command line, the status page and the metrics all need the lag. Commits are at the coordinators, and end offsets at other leaders.

| Option | Why not, or why |
| --- | --- |
| The command line uses Kafka's admin client | The page and the metrics would need a second implementation |
| The catalog's leader describes each topic | Its node thread would visit every partition of each group at every scrape, and the lag would need a catalog quorum |
| Each coordinator polls all the time | It costs also when nobody looks, and the command could show a figure from before a commit |
| Each coordinator measures when asked, through the forwarding of ListOffsets | Chosen. None of the others was built |

`LagMeasurement` visits one group at a time and asks for 256 ends per step, each once. A step waits 300 ms at most, so a stopped group makes
only its own partitions' lag unknown. An unknown lag is reported as that, never as 0.

**Cost.** One read round per committed partition, coordinator and scrape. A scrape waits for it up to 1 s.

**Measured** once, on six nodes with 256 MiB, on a machine with a load of 67. The command took 1.1 to 1.2 s there without any group.

| Groups, each with 4,000 partitions | `consumer lag` | A coordinator's scrape | Another node's scrape |
| --- | --- | --- | --- |
| 1 | 1.6, 1.4 s | 166 ms | 65 to 76 ms |
| 100, later and with compiled code | 1.5, 1.4 s | 116, 129 ms | 12 to 20 ms |
