# Deleted names and partition counts from release 0.4 (open)

**Found by** a model, on real processes.

| Symptom | Cause |
| --- | --- |
| A topic that was deleted before `upgrade finish` and created after it began at offset 0. A consumer at position 5 skipped five records | A deletion in format 4 records no end offset for [the leading gap](offsets-of-a-recreated-topic.md). Release 0.4 has no such gap at all |
| An upgraded node with 128 MiB and 25,000 partitions refused the restore of a topic with one partition | A partition [counts three times as much](heap-of-partitions-with-records.md) as in 0.4, and a restore is a creation. Nothing is lost, and the error names the heap |

Neither is fixed, and no option was built.

| Option | Drawback |
| --- | --- |
| A fixed gap for a deleted name without an end offset | It changes the catalog's replicated state at the upgrade, which the time before the release did not suffice to test. It would not cover a predecessor with higher offsets from recoveries |
| A restore may exceed the limit as far as 0.4 allowed | With records in each partition, that many exhaust the heap |

**Tests.** `recreated_topics.creation_after_upgrade_of_topic_deleted_before` and `upgraded_backups.restore_above_partition_limit` are expected to fail.
