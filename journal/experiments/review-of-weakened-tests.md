# Tests that could hide a bug

A model that wrote none of these changes read each test that release 0.4 or 0.5 had weakened. A new case ran once, on two busy CPUs, and none of them runs in CI.

## Checks that are back

| Change | What it hid | Now |
| --- | --- | --- |
| `restores.history_in_no_backup` ran `flotilla backup` instead of copying directories (85f3a334) | That copies lack moved history | `history_in_no_directory_copy` is the former test. It fails as expected: 1,000 of 2,000 records are missing |
| So did `live_backups.committed_offsets_in_direct_backup` | That direct copies lack committed offsets | `committed_offsets_in_direct_copy` is the former test, and fails as expected. An earlier run, at twice the load, timed out in its setup |
| The stalled readers of `shared_budgets` got their own client ID | The delay of a client with the same ID | `large_fetch_with_client_id_of_stalled_readers` fails as expected, with 1.9 s |
| The rollback cases recover first (39ccacbe), so none had a second owner | Its export | `rollbacks.export_of_confirmed_second_owner` creates one by a wrong confirmation, and passes |
| The audit stops no leader beside a down voter (891ef3f5) | A repair across a handover | `missing_segments.repair_after_stop_of_leader_beside_down_voter` passes. The audit is unchanged, because a change of it needs several runs on 8 idle CPUs |
| Sarama retries `ErrOutOfBrokers` in all faults of `mixed_clients.faults_during_moves` (648386b3) | An outage of Metadata while nodes serve | `faults_of_one_node_during_moves` has the four faults that leave a majority, without that retry, and passes |
| One mark covered all five producers of `kafkajs_extension_stalls` (1acb532d) | A stall at the default retry settings | `default_producers_of_old_partition` has those two, and passes with 4.1 s. The mark is right for the others, whose limits are unchanged: their fix [lost records](../bugs/0.5/kafkajs-after-extension.md) |

## Changes that were right

| Change | Why |
| --- | --- |
| The replacements with slow fsyncs stop their loads before reading (b4ededb9) | librdkafka reports the end of a partition only for a Fetch without records. The reader gives up after 30 s without a record, so the hang shows that it kept receiving them |
| The audit's killed node catches up before its segments are compared (9d370808) | Bytes beyond the durable length are no part of a copy. The comparison now includes the result of that node's replay |
| `OffsetsAreDense` lets a producer from before a recovery skip sequences (4e262052) | Only across a gap, whose batches are lost. A repeated or lower sequence still fails |
| `ForwardingKeepsOrder` skips the order of a batch at a node that may lead again (21d6de8f) | That is a [known issue without a fix](../bugs/0.4/reordered-retry-without-sequences.md), whose row now names this case. The batch must still be stored at most once |
| `migration_faults.rolling_upgrade` ignores kafkajs | `kafkajs_in_rolling_upgrade` is its expected failure, and `kafkajs_in_documented_upgrade` allows no violation |
| The simulated operator and the reboot cases confirm disks (3d94e158) | The wait is the documented rule, and `old_disks.unattended_reboot_with_dead_voter` is its expected failure. The simulator still cannot tell a needless wait from a necessary one |
| Sarama retries `ErrOutOfBrokers` in `staggered_restart` (648386b3) | Its only fault stops all nodes |
| `LateWitnessTest`, `first_release_with_dead_voter` and the recoveries at formats 1 and 2 are deleted | So are the witnesses, and no cluster runs at those formats |
| `combined_limits.restart_with_producers_and_groups` uses 0.1 of the limit of partitions instead of 0.035 (470eb2a1) | 0.035 gave no topic at all. 0.1 gives the 4,000 partitions that the case describes |
| `scale.move_beside_many_segments` has 1,536 MiB instead of 1,024 (470eb2a1) | Its 240,000 partitions count 1,406 MiB, so the smaller heap refuses them. Its checks are unchanged |
| `combined_limits.topic_deletion_at_group_limit` has 768 MiB instead of 256 (d0239a76) | Not for the commit's reason, since the count of groups follows the heap. A rerun with 256 MiB stopped in its setup at 91% of the limit. A new offset is admitted at 128 bytes, so a commit of 4,000 needs 9% of that limit, and 3% with 768 MiB. The case now deletes three times as many offsets, but no case does so in a small heap |

## Still weaker

| Test | What it can hide |
| --- | --- |
| The audit, which runs [only in the full suite](../decisions/ci-on-eight-cores.md) | The cause of its [failure in CI](../bugs/0.4/audit-failures-in-ci.md), which stays unknown |
| The [five cases with changed timing](review-of-changed-tests.md#the-last-changes-before-release-04), `test_full_disk`, and the descriptors of a first backup | What that review names. They were not examined again |
| `ProducerTest` and `ProxyTest` skip assertions on a starved machine. `test_large_blocks` is skipped without `mkfs.xfs` | Regressions on such machines. The kcat tests run in CI, which installs kcat |
| Expected failures are not strict, and some cases fail at times | A fix, or a further regression in the same case |

`.ci/run --full` has [not passed as a whole](full-suite-of-0.5.md). The check of the promises omits fsync, retention and recoveries, the simulator omits the Kafka layer, and nobody has reviewed the move of the cases to pytest.
