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
