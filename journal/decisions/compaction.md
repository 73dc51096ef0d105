# The cleaner sends its output through the group's log

## Problem

Connect's configuration, offsets and status, and the changelogs of Streams, are compacted topics. Without a cleaner they grow without a limit, and so does the
time to restore a store. The storage assumed that a segment ID names one byte string forever, that a batch has one record per offset, that a gap means
lost records, and that a retry can be compared with its original.

## Who writes the cleaned segment

Only the last option was built. The others were rejected on paper.

| Option | For | Against |
| --- | --- | --- |
| Every replica cleans by itself, as in Kafka | No traffic | Replicas differ, so none can repair, serve or verify another's segment |
| Every replica computes the same bytes from one command | No traffic | Three times the CPU. It needs equal output of every codec on every platform and release, and a slow replica holds two lists of segments |
| One replica cleans, the others download, and a command commits when all voters have the result | One write per replica | A second protocol like the adoption of history. One voter that is down stops all cleaning, and each step needs a rule for learners, snapshots and recoveries |
| **The leader cleans, and commits the kept batches as log entries** | The output is an open segment of the replicated state, so replay, checkpoints, catch-up, scrubs and repairs needed no change. It works with any majority | Kept bytes pass the WAL too, and share the log with appends |

## How removed offsets are stored

The first plan filled each removed range with an empty batch, so that batches would still tile a segment. That was wrong for clients: kafka-python 2.0 raises an error on an empty batch, and
librdkafka doubles its fetch size for each response without a record. Extending the previous batch over the range, as Kafka's cleaner leaves it, makes a response that has only records below the
consumer's position. So a cleaned batch begins and ends with a record, and segments can be sparse. `SegmentInfo.replacedEndOffset` tells the offsets
that the cleaner has removed from those that a recovery has lost.

The ID of an output has a random negative branch. A counter in the replicated state would repeat after a recovery, with other content.

## Tombstones

Counting a tombstone's age from its append is unsafe: if the cleaner comes late, it removes value and tombstone together while a consumer is between them. The age begins when a pass has removed the values.
The state has one such offset and age per partition, and later tombstones wait for the next period. That keeps them up to twice as long, and needs no list.

## Idempotent producers

| Option | Result |
| --- | --- |
| Keep the five latest batches of each producer | Producers expire only under memory pressure, so a quiet topic would keep superseded values forever |
| Keep each batch's header, and acknowledge a retry by its sequences | A guess: clients reuse sequences for other records |
| **Treat cleaned offsets like deleted ones, and clean nothing younger than 5 minutes by default** | The producer state is untouched, so no retry is stored twice. Only a retry later than the lag times out |

## Backups

Two losses showed in the design, before any test. A backup fixes its end first, so the cleaner can remove a record whose successor is beyond that end: the copy now extends its end whenever it meets a gap.
An incremental backup can miss a tombstone that came and went between two runs, and would restore the deleted key: the partition then begins a new generation in the target.
An import used to close a segment at each gap, which would have made one file per batch.

## Availability

Appends and reads never wait for the cleaner. Cleaning stops while the catalog has no quorum, while a move has not adopted the history, while a partition is read-only and while a disk is full.
An election discards the open output, of at most 64 MiB, and the next leader maps the keys again. A pass that cannot parse a record is logged, and repeated after 10 minutes.

## Tests

Half of the simulator's runs at the latest format have `CompactionWorkload`. `CompactionScenarioTest` has power losses, a repair, a replacement, a move and a recovery during or after a pass.

The defect `clean-beyond-key-map` survived 100 seeds at first, because no simulated pass filled its key map. The map's limit now also follows the segment size, which the simulator varies.

## Measured

`scripts/cleaner-speed`, on a busy machine: a pass over 10 MB took 0.3 s, and one over 1 GB with 373 MB kept took 27 and 28 s, half of it in pauses. The median of another topic's appends in the same group
rose by 0.3 ms in both runs. Its p99 went from 7.8 to 10.3 ms in one run and from 14.8 to 8.5 ms in the other, so the machine's noise hides any effect. Kafka's cleaner was not measured.
