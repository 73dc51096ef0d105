# A repeated `restore` reported success for a partition that a recovery had emptied

**Found by** a model-made test of release 0.4.

**How it showed.** A voter missed the restore and was the survivor of `group recover`. The second `restore` printed "Restored backup 1", and the partition had 0 of 100 records.

**Cause.** The command returned at once if all topics were published, without the query that detects a recovery.

**Fix.** It sends that query for each partition that is not resumed yet.

**Cost.** A repeated restore needs a leader for those partitions.

**Test.** `cases/repeated_restores.py`.
