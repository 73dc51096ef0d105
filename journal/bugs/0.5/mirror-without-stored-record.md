# A mirror without a stored record skipped records of the source

**Found by** a model-made test of release 0.4, from the scenario of a public report on MirrorMaker.

**How it showed.** "Caught up" in two cases: a partition was empty at one run and lost its first 60 records before the next; and all mirrored records had expired when the source lost its log and got 150 others.

**Cause.** An end offset of 0 counted as a first copy, and without a last record nothing was compared.

**Fix.** A new topic stays hidden until its partitions have the source's start offsets, so a later start of the source always means missed records. That needs no stored flag, and a kill at any point is safe.
A copy without records fails if the source starts below it.

**Cost.** One lookup per new topic, which waits for a leader of each of its partitions. A Kafka broker that crashes within a minute of deleting all records of a partition can bring them back,
which cannot be told from a lost log, and fails the topic too.

**Tests.** `deletion_after_empty_copy` and `lost_partition_after_expiry` of `cases/mirror_reports.py`, and `PartitionCursorTest`.

**Still open** is that false failure (`kafka_killed_after_deletion` of `cases/mirror_false_failures.py`). In both situations the source has the same topic ID, leader epoch and bounds, and the target has no record
to compare, so only a stored digest of a deleted record, a new format, could tell them apart. The message names the remedy, and the old behavior lost records silently.
