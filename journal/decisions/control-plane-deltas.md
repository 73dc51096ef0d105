# A control plane whose cost follows the change

## Problem

Model-made measurements on real processes found three costs that grow with the cluster instead of the change:
a new topic beside 10,000 sent 475 kB to every node; every heartbeat's answer listed all silent nodes and degraded groups;
and without the catalog each of 79 nodes went from 87 to 1,168 TCP segments per second, in a full mesh.
On 1,000 real nodes the relays had also [sent 45,000 packets per second](route-distribution.md#1000-real-nodes) for as long as anything changed.

## Design

A node has two exchanges with each relay: a **heartbeat** each second, and a **watch**, which is the stream of changes.

| Change | Rule |
| --- | --- |
| Topics | A fetch names its base by a digest, and gets runs of unchanged topics plus the changed ones. An unchanged access policy is omitted |
| Health | A heartbeat names the last summary that it has, and gets the additions and removals |
| Routes | A watch carries a hash of the whole table. If the relay's is equal, it skips its log and its copy of the table. Pages of the table are cached |
| Fan-out | From 32 nodes on, two relays answer a node at each change, and the others when the watch ends after 0.5 s. All answers of a relay share a token bucket, and a task sends at most 32 |
| No catalog | The first two nodes that answer, in a hashed order, are the relays. Every node already served a relay's endpoints |
| Reports | Retries of a report slow down with the node count. Before, each node retried after 3 ms while the catalog had no leader |
| Connections | A call every 45 s keeps the bulk connection to each relay open. From reading: after two to four idle minutes, one change caused two TLS handshakes per node |

The token bucket, the cached pages and the slower retries work at format version 3. The rest needs version 4, and uses new components of the old endpoints, so
only the whole health summary and the rotating poll remain for release 0.3.

## Measurements

`DistributionCostTest` with `-Dcost.nodeCount=1000`: five relays, simulated time, one seed, no data groups. The row of the topic has 12 nodes, and regular names and IDs, which compress well.

| | Before | After |
| --- | --- | --- |
| Bytes per node for one topic beside 10,000 | 75,388 | 1,305 |
| Idle bytes per node in 5 s (after: with 150 nodes) | 10,616 | 12,180 |
| The same while a third of the nodes is off | 43,762 | 12,295 |
| Peers per node without relays | 994 | 11 |
| Frames per node in 5 s without relays (idle: 159) | 3,231 | 100 |
| A route that is published when all relays fail reaches all nodes | 3.8 s | 1.2 s |
| A later one | 3.2 s | 0.1 s |
| Frames per second of a relay while a route changes every 5 ms | 21,766 | 7,693 |
| Delivery of a route meanwhile | 48 ms | 79 ms |
| Bytes per node when a relay with 20,000 routes restarts | 106,935 | 4,968 |

`ScaleScenarioTest` with `-Dscale.nodeCount=1000` runs production nodes: 333 groups, 100,000 partitions, three catalog voters (the run preceded the five), no client load.
One node joins every 50 ms, the cluster grows to 366 groups, and then 110 nodes with the catalog's leader lose power. The run took 15 minutes with a heap of 14 GB.

| Phase | Frames of the busiest node in its busiest second | Bytes | Result |
| --- | --- | --- | --- |
| Idle | 5,082 | 0.3 MB | |
| 100 nodes join | 14,590 (an [earlier simulation](../bugs/0.2/elections-at-scale.md): 56,000) | 16 MB | No election of the catalog |
| Resize | 18,367 | 5 MB | No election of the catalog |
| A tenth fails | 8,540 | 17 MB | Every group with a majority has appended, and all nodes have its route, after 1.3 s. `status` then takes 0.2 s |

Tasks take no simulated time, so this shows nothing about CPU. Topology fetches and the controller's calls are not paced.

### Real processes

One run each, on loopback and tmpfs, without TLS, with C1 only, on a machine with a load average of 40 to 75. The earlier figures are from another, less busy run of release 0.3.

| | Release 0.3 | After |
| --- | --- | --- |
| An ordinary node's traffic for one topic beside 100 and 10,000 (9 nodes) | 7 and 475 kB | 3 and 5 kB |
| Its CPU time for those | 6 and 30 ms | 13 and 130 ms |
| Its TCP segments per second when idle, and without the catalog's voters | 87 and 1,168 (90 nodes) | 92 and 77 (48 nodes) |
| Elections of the catalog while 36 nodes grow to 48 | 0 | 0 |

Wrong guess: that a delta also saves CPU. A node used to save the compressed list that it received, and now compresses it itself, off the node thread.
The fastest compression level then lowered the 130 ms to 74 ms. A file of changes would remove that cost.
The longest stall of that resize was 1.9 s, against at most 146 ms in the earlier run. The load of the machine was not separated from other causes.

## Options that were not built

- **The topology's delta inside the watch's answer.** It saves two frames per change, but each of five relays would send it, and a large one would
  block the replication lane. The watch has the version, and one fetch follows.
- **Health inside the watch.** A held watch cannot carry a report, so it would be a second request anyway.
- **Clocks inside the heartbeat.** `MajorityClock` is 0.2 of the 3.2 calls per second from a node to a relay, does not grow with anything, and
  decides deletions. Release 0.3 needs its endpoint, so it would have had two sources of readings.
- **A tree of relays.** Each level adds a hop that can fail silently. Two active relays of five leave 400 subscribers each at 1,000 nodes.

## Cost

- If both active relays of a node fail silently, it gets changes up to 0.5 s late, until its watches time out after 1 s.
- A burst of more than 5 MB from one relay is paced at 50 MB/s, and new routes wait behind it.
- A node still encodes and saves the whole list of topics after each change, off the node thread.
- The digest of the topics is that of their compressed bytes. Between nodes whose zlib compresses differently, every second change sends the whole list.
- Tasks on the node thread are not sliced. With 9 idle nodes and 4,000 partitions under the conditions above, 53 tasks of the catalog's leader and 26 of
  another node took over 1 ms in 10 s. Those times include waits for a CPU, and the tasks were not identified.
- A substitute has the load of a relay beside its data groups.
