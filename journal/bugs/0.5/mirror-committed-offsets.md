# The mirror copied commits of another topic, missed rewinds, and waited for a dead node

**Found by** model-made tests of release 0.4.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The copy of a deleted topic got the commit 600 of its successor, so the group skipped 500 records | Commits name topics, and the IDs were compared on another thread | All nodes are asked for the IDs after the commits are read, and before a changed one is written. One node could be the outdated one |
| A rewind with `resetOffsets` of kafkajs was not mirrored | It commits -2, which Kafka's admin client reports as null | The offset is copied as it is |
| After the kill of any source node, commits arrived 51 s late | The admin client repeats ListGroups at each node for 60 s | Each round asks each node once, and mirrors what it gets |

`SourceGroups` replaces the admin client. It ignores a broker that the others no longer list, counts a partition of the offsets topic without a leader as unknown, and with `--once` waits for transactional commits.

**Cost.** One or two small Metadata requests to each node every 0.5 s. Sources before Kafka 3.0 take one request per group, which was not run.

**Tests.** `commit_for_recreated_topic`, `rewind_to_earliest_offset` and `commits_after_source_node_fails` of `cases/mirror_reports.py`.
