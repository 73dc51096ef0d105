# The full suite of release 0.5

**Question.** Do the system tests outside CI pass on 0.5, and where are the limits of a cluster under load? The development machine has 8 cores.
These tests took 85 minutes on 32, and several start dozens of nodes or ten times a case's load, so they run on one machine with 32 cores.

## The tests outside CI

Commit 0f372417. The 19 timed tests ran alone on 8 CPUs for 29 minutes. The other 600 ran ten at a time on 16 CPUs for 59 minutes, at a load average of 30 to 90, with 14 GB of free disk.
The 15 of `tenfold_loads` need more disk, and were left out.

| Passed | Failed | Expected failures | Unexpected passes | Skipped |
| --- | --- | --- | --- | --- |
| 546 | 8 | 60 | 4 | 1 |

| Failure | Cause | Rerun |
| --- | --- | --- |
| `kafkajs_extension_races.backlog_of_idempotent_calls` | [Product](../bugs/0.5/kafkajs-after-extension.md): 2,437 of 5,000 calls were lost | Passes with the fix |
| `cut_off_commands.topic_changes_beside_cut_off_node` | [Product](../bugs/0.5/command-after-one-late-probe.md) | Passes with the fix |
| `version_vectors.later_changes_after_node_returns` | The test counted a recreated topic's records by its offsets | Passes, and now compares the records |
| `test_promises.recorded_run`, `busy_learners.promotion_across_queued_links` | The machine's disk was full for 20 s | The first passes, and the second fails as expected |
| `outgoing_voters.nearly_full_link`, `producer_epochs.recovery_with_slow_commits` | Probably the load: a learner's copy took over 70 s, and a Java producer with a timeout of 2 s failed 18% of its records | Both pass on 8 quiet CPUs, the replacement in 18 s |
| `frequent_commits.commit_after_each_record` | See below | Passes on 8 quiet CPUs, with 90.6% of a required 90% |

**Frequent commits.** The case sends 400 asynchronous commits per second, and the loaded machine stored about 230. A connection dates all its requests back to the time when its input was last empty, so after 30 s of backlog it refuses
the queued commits, retriably, for 5 to 15 s. An exact age would not store more of them in time. Side by side under load, 0.4 stored 70% and 0.5 stored 71%, so it is no regression.

**Unexpected passes** are races. `full_disks.late_deletion_on_rebuilt_node`, `streams_replay.replay_begins_with_stored_batch` and `kafkajs_sequences.records_without_keys_after_kill` failed in their reruns.
`quota_timeouts.java_producers_with_failover_settings` passed twice, and the other case of that module once in two runs, both before their fix. So on a loaded machine these two do not show the bug reliably.

**Skipped.** `test_environments.large_blocks` lacked `mkfs.xfs`, and passes with it.

**After the changes to the Kafka port** (ba7d1556), the 159 of these tests that cover clients ran again: 130 passed, 25 failed as expected, the two of `quota_timeouts` passed, and two failed.
One was `commit_after_each_record`. In `migrations.order_of_switching_producers`, an election on the overloaded CPUs voided the setup, and a rerun passed.

## The defect search

All 83 defects were detected, in 14 minutes on 8 CPUs: 27 by their directed tests, and the others within 106 seeds.

## `.ci/run --full` after the fixes

It ran on 962ae710, and did not pass. The audit, the model, the defect search and the 194 system tests of CI passed. The last 13 timed tests, among them most of `tenfold_loads`, were interrupted for lack of time.
Of the other 653, 587 passed, 16 failed, 46 failed as expected, 3 passed unexpectedly and 1 was skipped. Four integration tests failed too, because that machine's ephemeral ports begin at 16,384, where the tests' nodes listen.

| Failures | Cause | Rerun |
| --- | --- | --- |
| `restores.names_of_lost_offsets`, `compaction_faults.scans_in_operations_and_faults`, `test_archive.demo_and_s3_backup` | The machine's disk was full. For the last one that is inferred | Pass |
| `test_promises.recorded_run`, `faulty_seasons.secure_season`, `random_disk_faults.random_rounds`, `overtaking_operations.random_operations_beside_stopped_group`, `combined_limits.clients_producers_and_groups` | The disk was full | None |
| `scale.move_beside_many_segments`, `combined_limits.restart_with_producers_and_groups`, `.topic_deletion_at_group_limit` | Their sizes did not fit the heap's limits | Pass with corrected sizes. The first failed an append once on overloaded CPUs |
| `many_topics.many_topics_with_retention`, `mirror_stale_sources.once_with_only_cut_off_broker`, `producer_epochs.recovery_with_slow_commits` | Probably the load, of 40 to 80 | Pass |
| `producer_epochs.faults_in_mixed_cluster` | Probably [the reconnect backoff](../bugs/0.5/reconnect-backoff-of-librdkafka.md). A librdkafka producer with a delivery timeout of 1.2 or 3 s still failed over a tenth of its records 5 s after the last fault | It failed 2 of 5 runs, and 0 of 4 on 0f372417 |
| `recovered_leading_gaps.deletion_that_waits_for_recovery` | [Product](../bugs/0.5/offsets-of-a-recreated-topic.md): a consumer at offset 100 got 50 of the new topic's 150 records, because the deletion overtook the recovery's fence | Passed twice before the fix |

## `.ci/run --full` before the release

It ran to its end on ba1b053c, in 87 minutes, with 31 GB of free disk, and **did not pass**: 9 of the 675 tests outside CI failed. The checks of CI, the audit, the defect search and all of `tenfold_loads` passed, and so did the five tests that a full disk had failed.
Each failure was run once more on the release's code. The last three rows had no other load on their CPUs then, so they still depend on it.

| Failure | Cause | On the release's code |
| --- | --- | --- |
| `age_marks` | The test: `jcmd` finds a JVM by a socket in `/tmp` that is named by its process ID, which other tests repeat. Inferred from the error | Passes, with its own range of IDs |
| `mirror_stale_sources.once_with_only_cut_off_broker` | The test: a Kafka broker probably had no forwarding connection yet when its link was cut | Passes, and opens it first |
| `kafka_python_quotas` (2) | The known bug, which failed the cases outside their promise | Pass with its fix |
| `busy_learners.promotion_across_jittery_links[60000]` | At a load average of 40 to 70, the learner copied 35.6 MB/s of 36.1 | Passes |
| `frequent_commits.commit_after_each_record` | As above | Passes |
| `surges.saturated_cpu` (3) | One election each, beside the other tests | Pass |

`--full` did not run on the release's code, which has further fixes.
