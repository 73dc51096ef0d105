# Many topics in many groups caused endless elections

**Found by** a model-made test of release 0.4 at its limits: 200 groups on three nodes, and up to 60,000 topics of one partition. The creation failed after 35,000 to 50,000 topics. The idle cluster then had over
3,000 elections in 40 s, and with a retention limit one run acknowledged no append.

**Cause.** Several tasks of the node thread visited all topics once for each group.

| Scan | Now |
| --- | --- |
| `AgeDriver`, on every replica at each step of the clock | Only a leader, and only its own partitions, through `ClusterInfo.findTopicOfPartition`. That index is built once per list of topics |
| `RetentionDriver`, twice per check | The same |
| `PartitionReconciler`, for each group with new partitions | Once per pass |
| The highest leader epoch, for each creation of partitions | A field of `RouteTable` |
| `ProblemCollector`, for each problem of a group or node | One pass, in `PartitionsByGroup` |
| The partition ID limit, for each assignment of a consumer group | Once per view |
| `CleaningDriver`, before each replacement of a segment | The index |
| `TopicTable.listTopics`, a copy for each caller | Once per change |

With the retention limit, all 60,000 topics are now created, and the following 40 s have 20 changes of a leader and a longest stall of 0.1 s, as with one topic.

Slicing the scans was not built: it would keep the work, and only spread it.

**Cost.** One map entry per partition on each node that leads a group. A leader without retention limits now visits its partitions at each check, in slices.

Large requests still [caused elections](elections-in-large-creation.md).

**Tests.** The cases `many_topics.many_topics_in_many_groups` and `.many_topics_with_retention`.
