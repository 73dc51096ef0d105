# A mirror without a stored record skipped records of the source

**Found by** a model-made test of release 0.4, from the scenario of a public report on MirrorMaker.

**How it showed.** "Caught up" in two cases: a partition was empty at one run and lost its first 60 records before the next; and all mirrored records had expired when the source lost its log and got 150 others.

**Cause.** An end offset of 0 counted as a first copy, and without a last record nothing was compared.

**Fix.** A new topic stays hidden until its partitions have the source's start offsets, so a later start of the source always means missed records. That needs no stored flag, and a kill at any point is safe.
A copy without records fails if the source starts below it.

**Cost.** One lookup per new topic, which waits for a leader of each of its partitions.

**Tests.** `deletion_after_empty_copy` and `lost_partition_after_expiry` of `cases/mirror_reports.py`, and `PartitionCursorTest`.

**A false failure of that fix,** found by a model-made test. Kafka saves a start offset once a minute, so a crash can undo a deletion, and the mirror failed the topic. The source has the same topic ID, leader epoch and bounds
as after a lost log, or as beside a copy that the retention of 0.4 has shortened. So an importing partition now keeps `ImportedBounds`, also across moves: the highest start offset that an import has set, and the offset and CRC of its last batch.
A source that starts earlier is accepted if imports have set the target's start, and the source shows the last record or, without one, that batch.

| Option | Why not |
| --- | --- |
| A flag for copies that format version 5 has created | It covers neither a copy without records nor an upgraded one |
| The mirror sends a digest of its last record | It would decompress the last batch of every import. The server reads only a header |
| The bounds in every response, or a new request | The commands of 0.4 could not decode the first, and its nodes not the second. A read at offset -1 is valid for both |

It costs one object per importing partition. A copy that has never had a record has nothing to compare, and still fails. The tests are `PartitionCursorTest`, `mirror_false_failures.kafka_killed_after_deletion` and `mirror_late_starts.kafka_killed_after_partial_deletion`.
