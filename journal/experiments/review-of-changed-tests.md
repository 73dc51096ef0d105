# Changed tests, and three failures on an overloaded machine

A model that wrote none of the changes read each test that gradual migration, the append window, the pacer, relayed learners and the gap after a restore had changed.

## Checks that had become weaker

| Test | What it no longer detected | Now |
| --- | --- | --- |
| `PacingTest.congestedSourceDoesNotSlowTheDownloadsFromAnother` | The test was unchanged, but the pacer now learns its constant delay as external. It passed with a defect in which one congested source reduces the receiver's whole rate | The delay keeps rising. With that defect it measures 0.9 MB/s instead of over 80 |
| `BackpressureTest.appendsWaitInTheSocketAtEachLimit` | Its eight connections had become one client, which stops at half of the budget. No row reached the budget of the server | A row with eight client IDs has the former bounds |
| `recovery_outages.single_copy_of_salvaged_history` | Any number of duplicates. It had been relaxed after one run stored 4,011 records for 4,001 | Each batch has its own values, and a surplus record needs an attempt with an unknown outcome. Without one, the count is exactly 4,001 |
| `reconciliations.recovery_with_manifest_before_snapshot` | Surplus records at the end, and gaps at any offset among the last 20 records | The count is exact, and a gap must end at a multiple of 10^12 |

The data of the run with 4,011 records was gone, so its cause is not proven. The suspected one exists: with both followers paused for 3 s, `wire.append_values`
had one unknown outcome, repeated its batch, and stored it twice.

`FullLinkTest` now promotes a learner on a busy link only with relays. Without them that promotion is a [cost of the design](../decisions/relayed-learners.md).

## Three cases that failed once at a load average of 300

All three passed unchanged at a load average of about 100.

- **`maintenance_polls.rolling_upgrade_by_zone`: a timeout.** The catalog went from term 18 to 25 within 15 s, and the command reported that it did not answer.
- **`starting_nodes.clients_at_start`: a timeout.** Node 7 answered Metadata with an error until the case's 4 s had passed, and never with a wrong count. The owner elected its leader 3.7 s after that node's start. All three clients appended.
- **`stock_clients.producers_after_recreation`: neither a timeout nor a wrong answer.** The append ended after less than 14 of its 30 s. The logs show an election 4 s before the deletion,
  after which [one batch fails by design](../bugs/0.2/recreation-at-former-leader.md). A paused leader reproduced it: the first record got `UNKNOWN_SERVER_ERROR` and was not stored, and the second was acknowledged. The manual lacked this cause.

## The last changes before release 0.4

A model that wrote none of them read every change of an existing test, of the simulator and of its deliberate defects since "Keep the order of queued moves of one partition, and omit empty topic settings".
No test was deleted, and one got a check back.

| Test | Change | Verdict |
| --- | --- | --- |
| `UnnoticedRollbackTest.lateStartCounterSuspendsActiveVoter` | **Timing:** the other voter gets no frame for 200 ms | It excludes an election before the catalog's answer, which is a listed loss with its own expected-failure tests. Without the suspension, all 4 seeds still fail |
| `MemorySnapshots` | **Timing:** 1 ms between the crash and the start | Stricter: no frame in flight reveals the rollback |
| `ProducerMemoryTest.onlyIdleProducersExpireToMakeRoom` | **Workload:** no expiry in 80 of the same 90 s | An exact count replaces a bound. It fails if the least idle time is 0 |
| `restores.check_group_serves` | **Limit:** polls for 30 s for `healthy`, instead of asking once | `healthy` now needs three voters instead of one. The appends and the log are still checked first, within their former bounds |
| `operations.replacement_behind_paused_operation` | **Setup:** the second spare joins after the pause | The same checks and limits |
| `stock_clients.return_of_recreated_topic_to_former_leader` | **Timing:** waits 25 s, and is no expected failure | Stricter: the forwarding had hidden the bug |
| `outgoing_voters.busy_link_in_pending_upgrade` | **Workload:** 2,700 instead of 2,400 appends/s | An expected failure, whose control run gets harder too |
| `test_operator_trial`, `backups.incremental_backup_into_smaller_cluster` | A different second `init` fails; the refused scheme is `gs://` | They follow documented changes |
| `HandoffScenarioTest.appendsInFlightAtSeal...` | A second variant with a lower bound of 1 | The former variant keeps its bound of 10 |
| The simulator's `LossGate` | The operator may confirm a disk after its restart and full replication, also once losses are forbidden | No checker changed. More confirmations test more of the product, but a run that recovers only with one now passes |
| The simulator's `BatchId` | Includes the last 8 bytes | A true duplicate still has an equal ID |
| `test_recorded_run` | Gets its own CPUs; the mirror is killed in every third round instead of at random | The same bounds |
| `test_environments.test_full_disk` | **Setup:** up to five attempts until a write waits for space | Weaker: a creation that succeeded on a full disk without being stored had ended in a timeout, and now passed. Every topic must now take an append after a kill. That the node had freed space is inferred, not shown |
| `s3_backups.idle_follow_adds_no_objects_or_connections` | **Limit:** under 20 further descriptors in 100 runs, instead of under 150 in all | As strict for a leak. The descriptors of the first run, which depend on the CPU count, are not bounded |
| `s3_backups.follow_after_deleted_pack`, `.prefix_with_dot_segment` | No expected failures | Stricter: the first needs an exit that names the pack, and no later report |
| Seven defect patches | Follow moved code. One reads the wall clock instead of the steady one | The same defects. All 80 patches compile |
| Two removed marks of expected failure, `AppendWindowTest`, `BackupTest`, mocks, package names | | No assertion changed |

**Reverted fixes.** Each was compiled in front of the product's classes. All of these tests passed with their fix, and failed without it:

| Test | Without the fix |
| --- | --- |
| `ScaleScenarioTest.keepsLeaderOfLargeCatalogThroughShortSilence` | Term 3 instead of 2 |
| `GroupStateTest.countsNoRecordsBeyondTheEndOffset` | A negative count |
| `ProduceTest.librdkafkaGetsNoUnknownProducerIdIfRecreatedTopicHadAnotherLeader` | `UNKNOWN_PRODUCER_ID` |
| `ViewRecencyScenarioTest.extensionDoesNotWaitForNodesThatWereCutOffLongBefore` | No response |
| `RecoveredGroupGrowthTest.isUnhealthyUntilLastVoterIsAdded` | Healthy with one voter |
| `ProducerScenarioTest.overlapIsPermanentErrorIfStoredBatchHasBegunEpoch` | `OUTCOME_UNKNOWN` |
| `MirrorScenarioTest.clientExtendsTopicOnlyAfterPromotion` | No refusal |
| `MigrationScenarioTest.slowActivationRedirectsNoClient`, `.clientWithHintsIsRedirectedSoonAfterItsFirstHintInShutdown` | Both fail |
| `ProducerTest.waitsForAFormerLeaderThatAnswersOtherConnections` | No stall is recorded. On a starved machine it skips this assertion |
| `MaintenanceScenarioTest.singleSlowWritesOfBusyDiskMoveNoLeadership` | `DEGRADED`, in 1 of 2 seeds |
| `MaintenanceScenarioTest.outgoingVoterDoesNotGetLeadershipBackBeforeItsSuccessorReports` | The replacement does not end |
| `ClientProfileTest.isolatedNodeNamesLeaderThatHasAnsweredIt` | The other leader, in 11 of 20 repetitions |
| `StoppedGroupTest.laterMoveOfSamePartitionDecidesOwner` | The earlier move wins |
| `AdminCallTest.topicRequestsWithoutSettingsHaveOnlyFieldsOfFormat3` | A further field |
| `AppendWindowTest.loadBelowTheCapacityOfAJitteryLinkDoesNotWait` | A mean wait of 8.4 s |
| `CheckersTest.batchesWithEqualCrcsAreNoDuplicate` | A false duplicate |

The new system tests and the two of `OperatorToolsIT` were only read. The window and `RoundTripMeter` have unit tests, but none covers the line of `Server` that connects them.

A first run had four failures without any change. The class path had the command's `logback.xml` before the simulator's, through which scenarios observe the nodes. The scenarios were repeated with the right one.

**The archive.** Its demo failed with only the programs that the installation page names, because it started its nodes through `sh`. It now uses Bash.
