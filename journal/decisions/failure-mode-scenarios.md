# A directed test for each known failure mode

**Problem.** The seeded simulation reaches a given interleaving only by chance, and nothing shows when a change makes
one unreachable. We listed 45 ways in which replicated logs have failed elsewhere and read the existing tests against
that list. Raft and the WAL were covered. `node`, which joins all the parts, had no directed test.

**Choice.** The gaps became scenarios in `testing/simulator/src/test/.../scenario`. Each runs nine production nodes, with the
catalog, a source group and a destination group on three each, so that a fault hits one role. A scenario stops a
protocol at a chosen step by dropping that step's frames, and can replay them later. The product has no test hooks.
Every scenario ends by reading the partition back. The build runs two seeds; `-Dscenario.seedCount=N` runs more.

## The 45 failure modes

All of them apply. Class names omit the suffix `Test`.

| | Failure | Test |
| --- | --- | --- |
| 1 | A configuration counts only once applied | `JointConsensus.configurationTakesEffectWhenAppendedAndBlocksNextChange` |
| 2 | An overwritten configuration stays in effect | `JointConsensus.truncatedConfigurationIsReverted` |
| 3 | A new leader reconfigures before it has committed | `JointConsensus.newLeaderCommitsInItsTermBeforeItLeavesJointConfiguration`, `Replication.entryOfEarlierTermCommitsOnlyWithEntryOfCurrentTerm` |
| 4 | No leader leaves the joint configuration | `JointConsensus.successorLeavesJointConfigurationThatItAppliedBeforeItsElection` |
| 5 | An outgoing voter leads forever, or cannot lead | `JointConsensus.outgoingLeaderFinishesChangeAndTransfersLeadership`, `.demotedVoterWithOnlyCopyOfFinalConfigurationIsElected` |
| 6 | A replica is deleted before its removal commits | `JointConsensus.replacementDemotesVoterAndLaterEntryRemovesIt` |
| 7 | Deleted replicas return, or an old one is counted | `MembershipScenario.tombstoneRefusesDelayedCreationAfterRestart`, `.voterThatMissedReplacementOfAllMembersDoesNotReviveOldGroup`, `JointConsensus.acknowledgmentOfEarlierReplicaOnSameNodeIsIgnored` |
| 8 | An outdated or unsafe membership request is obeyed | `JointConsensus.invalidChangesAreRefusedWithTheirReason`, `LearnerPromotion.healthyVoterIsNotReplacedWhileAnotherIsDown` |
| 9 | A slow or dead learner is promoted | `LearnerPromotion.learnerWithSlowDiskIsPromotedOnlyAfterSustainedRecovery`, `.offlineLearnerIsNotPromotedButCanBeRemoved` |
| 10 | A learner with the log but no segments is promoted | `MembershipScenario.learnerWithCurrentLogIsNotPromotedUntilItHasAdoptedHistory` |
| 11 | A voter that has not heard of its promotion withholds its vote | `JointConsensus.promotedLearnerVotesBeforeItKnowsOfItsPromotion` |
| 12 | Appends outrun a copy, and cancellation waits for it | `MembershipScenario.learnerCatchesUpUnderLoadWithoutAnElection`, `.cancellationDoesNotWaitForLearnerThatCannotCatchUp`, `Pacing.capAppliesOnTopOfTheLiveAppendRate`, `SegmentDownload.repairPriorityOvertakesHistory` |
| 13 | A removed voter deposes leaders | `JointConsensus.removedVoterDoesNotDisruptGroupAndLearnsOfItsRemoval`, `Election.followerThatCannotHearLeaderDoesNotDeposeIt` |
| 14 | Pre-votes stall between a longer log and a higher term | `Election.longestLogWinsAlthoughShorterLogHasHigherTerm` |
| 15 | A leader that only sends keeps its role | `Election.leaderThatCannotReceiveStepsDown`, `LearnerPromotion.learnerNeitherCampaignsNorCountsForCheckQuorum` |
| 16 | The leader's disk stalls | `Election.leaderWithStalledDiskCommitsAndThenTransfersLeadership`, `.stallOfAllDisksCausesNoElection` |
| 17 | A transfer to an unready target blocks appends | `Election.transferToLaggingVoterBlocksNoProposal`, `.transferIsAbortedIfTargetDoesNotCampaign`, `.transferToLearnerIsRefused` |
| 18 | Copying starves heartbeats | `Pacing.receiversUseASlowLinkWithoutDelayingHeartbeats`, `.fsyncLatencyAtEitherEndLimitsTheRate` |
| 19 | The log is truncated during a copy | `MembershipScenario.learnerKeepsItsCopiesWhenLogIsTruncatedAndLeaderChanges`. We retain no log for a learner; it takes its snapshot last |
| 20 | An interrupted copy starts again | `SegmentDownload.restartedDownloadDoesNotPullTheDurablePrefixAgain`, `.overlappingDownloadsCompleteDespiteFaultsAndIncompleteSources` |
| 21 | A snapshot is rejected for its membership | `Snapshot.learnerStartsFromSnapshotThatPredatesItsAddition`, `.snapshotCarriesJointConfiguration`, `.followerBehindTrimmedLogResumesFromSnapshotOfAnotherFollower` |
| 22 | A snapshot drops or keeps the wrong entries | `Snapshot.matchingSnapshotKeepsLaterEntries`, `.conflictingSnapshotDiscardsUncommittedConfiguration`, `MembershipScenario.voterBehindTruncatedLogCatchesUpFromSnapshotAndKeepsItsIdentity` |
| 23 | A manifest is durable before its segments | `DiskScenario.powerLossDirectlyAfterManifestWriteLosesNoRecord`, `.powerLossesThroughoutRecoveryAndSnapshotInstallationLoseNoRecord`, `SegmentCrash.powerLossAtEveryOperationKeepsConfirmedBytes` |
| 24 | Unsynced copies count toward a commit | `DiskScenario.appendIsAcknowledgedOnlyAfterFsyncOnMajorityAndSurvivesPowerLossOfAllNodes` |
| 25 | The fsync of overwritten entries is reported | `Replication.completionOfOverwrittenWriteIsNotAcknowledged`, `Snapshot.leaderIgnoresAcknowledgmentOfEntryThatItLacks` |
| 26 | A request without entries commits or truncates | `Replication.emptyAppendNeitherCommitsNorTruncatesUnverifiedEntries` |
| 27 | A node continues after an I/O error | `DiskScenario.writeErrorStopsLeaderAndItsRestartLosesNoRecord`, `SegmentCrash.ioErrorAtEveryOperationKeepsConfirmedBytes` |
| 28 | A new file or recovered bytes are not synced | `WalCrash.recoversFromFaultAtEveryOperationAndFromSecondFault`, `SegmentStore.processCrashDoesNotPromoteCachedBytesToDurable` |
| 29 | A flipped bit is taken for a torn write, or is served | `WalLostWrites.detectsDamageToEveryBatchButTheLastWithoutMarker`, `.detectsDamageToLastBatchByMarker`, `DiskScenario.corruptSegmentIsNeverReturnedAndIsRepairedFromPeer` |
| 30 | An emptied node votes | `DiskScenario.nodeThatLostAcknowledgedEntryHelpsElectNoLeader`, `Membership.emptiedNodesNeverFoundNewCluster` |
| 31 | A node restored from a backup votes | The same scenario with a backup, `DiskScenario.rollbackThatOnlyLeaderCanDetectGetsNewReplicaId` |
| 32 | Cancellation and seal both take effect | `HandoffScenario.cancellationBeforeSealWinsAlthoughDestinationHasPrepared`, `.cancellationAfterSealDoesNotUnseal` |
| 33 | A sealed partition gets no owner | `HandoffScenario.moveSurvivesLeaderFailureBetweenSealAndActivation`, `.followerDeliversSealAfterSourceAndCatalogLoseTheirQuorums`, `.sourceDoesNotSealWhileDestinationHasNoQuorum` |
| 34 | A step of an earlier move takes effect | `HandoffScenario.delayedStepsOfEarlierMovesHaveNoEffect`, `.partitionMovesBackAndForthBeforeAnyHistoryIsCopied` |
| 35 | Appends pass the seal or each other | `HandoffScenario.appendsInFlightAtSealAreStoredBeforeItOrRedirectedWithoutOffset` |
| 36 | A former owner forgets its fence | `HandoffScenario.fenceSurvivesDeletionOfDataAndRestartFromSnapshot` |
| 37 | A copy that is still needed is deleted | `HandoffScenario.holderKeepsItsCopyUntilEveryVoterOfOwnerHasIt`, `.delayedReleaseDoesNotDeleteCopyOfLaterVisit` |
| 38 | An older route replaces a newer one | `RouteTable.highestEpochWinsAndEarlierViewsDoNotChange`; in `client`, `keepsALeaderHintOverStaleMetadata` |
| 39 | A deposed or new leader answers a read too early | `ReadScenario.deposedLeaderAnswersNoReadFromItsOutdatedState`, `Replication.delayedResponsesDoNotConfirmReadOnDeposedLeader`, `.newLeaderAnswersNoReadBeforeItCommitsInItsTerm` |
| 40 | Reads use the wrong quorum while joint | `JointConsensus.outgoingVoterConfirmsReads`, `.jointConfigurationNeedsBothMajoritiesForWritesAndReads` |
| 41 | A former owner reports the end of the log | `ReadScenario.sealedSourceNeverReportsEndOfLog`, `.pollThatWaitsAtSourceIsRedirectedToDestination`. The variant with a lease cannot apply: there are no leases |
| 42 | A retry is stored again after a move | `ProducerScenario.retriesAfterMoveGetTheirOriginalOffsets` |
| 43 | The retry of a lost append is dropped | `ProducerScenario.retryOfOverwrittenAppendIsStoredAndNotTakenForDuplicate` |
| 44 | An open outcome is reported as definite | `ProducerScenario.appendThatNextLeaderCommitsIsReportedAsUnknownAndStoredOnce`, `.refusedAppendIsNotStored`, `.appendIsNotAcknowledgedByEntryOfAnotherTermAtItsIndex` |
| 45 | Producers expire by a local clock, or silently | `ProducerScenario.replicasWithDifferentClocksAgreeThatRetryIsDuplicate`, `ProducerTable.reportsAnExpiredProducerAsUnknown` |

Further scenarios check promises directly:

| Promise | Test |
| --- | --- |
| Without either majority of a joint configuration, every append gets an error within 2 s | `MembershipScenario.jointConfigurationWithoutEitherMajorityAnswersAppendsWithErrors` |
| Without the catalog, a sealed move activates and each failover ends within 2 s | `HandoffScenario.sealedMoveActivatesAndDataGroupsFailOverWithoutCatalog` |
| History is readable before it is copied | `ReadScenario.ownerServesRemoteHistoryFromOneHolderWithoutQuorum`, `.unreachableHistoryIsRetriableErrorWhileAppendsContinue` |

## The bug that they found

The joint scenario failed on 1 of 25 seeds, after the network had healed. The controller had started a repair beside
the planned replacement. Each outgoing voter, when leader, resigned in favor of the other, ten times a second, and each
transfer restarted the second for which a learner must keep up. Neither was ever promoted.
`concurrentReplacementsDoNotPassLeadershipBackAndForth` forces this, and failed on 10 of 10 seeds.

The first fix let a leader resign only once its own learner was ready. That ended the livelock, but both learners became
ready together, and 6 of 40 seeds still needed more than three transfers. Now a leader with several learners waits a
second interval, so the others go first: 0 of 60.

## Do the tests fail when a rule is disabled?

We disabled 24 rules, one at a time, and ran the scenarios on two seeds: 15 patches from `testing/simulator/defects`, and edits
for the tombstone, the learner's missing bytes, the fence in snapshots, the epoch check of `Activate`, seal delivery by
followers, the unknown outcome, remote reads, the manifest after a snapshot and the limit on clock steps. Twenty were
caught at once. The other four showed weak tests, and are caught now:

| Disabled rule | Why it was missed |
| --- | --- |
| Manifest after installing a snapshot | The voter did not lose power directly after its next acknowledgment |
| Limit on clock steps | Expiry runs only once per 1,024 new producers, and the test had one |
| Stop after a failed fsync | The injected error always hit the write before it |
| Complete appends by index and term | Only a no-op overwrote the pending entry, never another append |

The Raft, storage and transfer tests in the table were read, but not checked in this way.
