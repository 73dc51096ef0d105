# The mirror believed one node of its source

**Found by** a model-made test of release 0.4, with Apache Kafka 4.4 and Flotilla as sources. One node was cut off from its cluster and still answered clients.

**How it showed.** `mirror --once` printed "Caught up" with 100 of 150 records, or without a new topic. A running mirror ended with "the source was truncated" and advised
a promotion, although Kafka had only elected another leader. From reading: the old node's retention or `compact` replaced the current one, and its partition count removed partitions from the lag.

**Cause.** Metadata, ListOffsets and DescribeConfigs are not linearizable in Kafka, and each was sent to any one node.

| Option | Result |
| --- | --- |
| Prove one node's freshness with a request that it passes to the controller | Not built. It needs cluster permissions, and shows a link, not current metadata |
| Ask all nodes, and skip silent ones | Not built. The mirror can be on the cut-off side |
| Ask all nodes, and treat silence as unknown | Chosen. A cut-off node lists the nodes that know better |

**Fix.** `SourceView` merges the answers of all nodes: each topic and partition, and the highest leader epoch. It is complete only if each listed broker has answered, and with `--once` each address of `--source`.
Only a complete view ends `--once`, keeps `lag_ms` low, changes a setting, lowers an epoch or confirms a truncation. Two IDs under one name, or different settings, make a topic unknown.
End offsets come from the leader, in its epoch. The cluster ID of the first answer is pinned. Brokers may have different defaults, of which the mirror takes those that delete the least.

**Cost.** `--once` fails after 60 s while an address of `--source` or a listed broker does not answer. A running mirror sends one Metadata request every 2 s to each node instead of two to any.
A deposed leader can hide lag until the next round.

**Tests.** `cases/mirror_stale_sources.py` and `SourceViewTest`.

**Broken by the first version,** as a model-made test showed: nodes of 0.4 and 0.5 mark the same limits differently, so no topic was copied during the source's upgrade. Equal values now agree.
The case is in `cases/mirror_false_failures.py`.

**Times** of `--once` from one Kafka broker, three alternating runs on 3 shared cores:

| Input | 0.4 | 0.5 |
| --- | --- | --- |
| One record | 0.42 to 0.52 s | 0.48 to 0.54 s |
| 303 MB in 12 partitions | 2.4 to 2.7 s | 2.7 to 2.9 s |
| A million records with `LogAppendTime`, all encoded again | 2.8 to 2.9 s | 2.9 to 3.1 s |
