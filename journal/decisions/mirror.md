# Mirror by conditional imports, and fence in the data group's log

**Problem.** A Kafka user could move in only with MirrorMaker 2, which changes offsets and can repeat records, and a second site had only backups.
A restore already imports batches at an expected end offset, so the mirror is a second client of that command.

## Choices

Only the chosen options were built, unless the table says otherwise. The others were rejected from reading the code.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where it runs | A stateless command. Its progress is the target's end offsets | In the nodes: they would need the source's credentials, and foreign sockets beside the append path |
| Reading the source | Raw Fetch through `NetworkClient` of kafka-clients, and its `Admin`. `--source-config` is then any client's file | `KafkaConsumer`: it decodes every record, and loses the batches. Our own client: it has fixed protocol versions, and only our kinds of credentials |
| The fence | `EndImports` in the owner's log, which orders each import before or after it | A flag in the catalog: a leader with an old view would take both an import and an append |
| Identity of a topic | The source's topic ID, as the import ID in the catalog. It stays after the promotion, so a restarted mirror tells a promoted topic from a foreign one | The name |
| Truncation | A cursor lives for one connection and one leader epoch, and copies nothing until the source has shown the target's last record again | Leader epochs alone: imports replace them, and a broker that lost its files keeps its epoch. An overlap in each fetch: it ends the long poll |
| Committed offsets | Compare-and-set against what the target had before the source was read. A mirrored offset has a mark in its leader epoch, and only such a one is replaced | The maximum: it misses a rewind, so the group would skip records. A plain write while the group is empty: a delayed one or a second mirror goes back, and a group that has moved loses its commits at its next restart |
| A commit beyond the copy | Lowered to the mirrored end | Kept: the group would skip the first appends after a promotion |
| Offsets after a promotion | Dense | A restore's gap of 5 * 10^11: every planned migration would show it as lag. The price is that an unplanned promotion reuses the offsets of unmirrored records |
| Start offsets | Each import raises them | The target's own retention: its ages begin at the import, and deleted records would return after a failover |

## Gaps at the end of an import

A transactional source ends almost every fetch with a marker. An import closed the open segment at such a gap, which makes one segment per transaction.
Importing the gap only with the next batch would leave the end offsets different at the promotion, and stretching the last batch over it stalls old consumers.
A sparse segment now stays open across a gap, and can end below its partition until the imports end.

## Cost in availability

A mirror takes no lock in either cluster. A promotion needs the catalog and a leader of each group of its topics. A truncated or recreated topic stops the
whole mirror, on purpose, until the operator decides. A recovery of a target's group ends the imports of its partitions.

## Checks

`MirrorScenarioTest` has the target's rules, and `cases/mirrors.py` runs Apache Kafka 4.4 and a second Flotilla cluster as sources.

## Rates

The goal was twice the rate of MirrorMaker 2, and one run on a memory file system gave 1.4 times (649,000 against 461,000 records/s). Nothing was tuned.
The lag at 400,000 offered records/s stayed below 0.4 s after the first 5 s. That run's load had ended before the target's resize began, so it says nothing about that phase.

A profile of 1 GB in 10 kB records, on an overloaded machine, took 7.5 s. The command used 8 s of CPU, and paused 1.1 s in 98 young collections, because its fetches outlive
a young generation of 64 MB. Each target node's node thread used 2 s. Two ideas are untried: a larger young generation, and a fetch that overlaps the previous import.

## Later fixes

- Release 0.5 replaced the admin client, the stop of all topics and the trust in one node of the source. The [bugs](../bugs/0.5/README.md) whose files begin with `mirror-` have the reasons.
- A restarted mirror counted its lag from its own start, and reported 0 to 4 s while it was up to 32 s behind. The target does not store when it was last complete, so the lag is now null until a run has caught up once.
- `--once` retried the offsets of a group with an ID above 255 characters until its timeout. The target serves no such group, so it is skipped with a warning. Shortening the ID could join two groups.
- CreatePartitions could add partitions that the source lacks. The catalog now refuses that until the promotion.
