# A recovery keeps what has survived

## Problem

A model-made review found that a recovery deleted records that live replicas still had, and that lost members' bytes could
replace new ones. Three assumptions were wrong: that a range of history exists only at its named holder, that a history
has no gaps, and that a partition ID and a base offset name one byte string after offsets are assigned again.

## Decisions

The options were compared by reasoning; only the chosen ones were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Segment identity | A branch ID, derived from the fence epoch and carried by handoffs | Deleting stale bytes when a member is fenced, as before: an unfenced node still serves healthy groups. The group's generation: a partition takes its offsets to other groups |
| The survivor's open segments | Closed without a footer, with the index in the state (32 bytes per 64 KiB) | A footer: lost members have batches at its position. A copy under a new ID: up to 64 MiB per partition before the group can start |
| Its unapplied entries | Replayed to a branch of their own, with the original roll boundaries | The old branch: the lost majority can have committed other entries there |
| A gap | Stays in the partition. A read in it gets an empty batch, as Kafka's compaction leaves them | An export of the earlier records: a second way to read. Answering with the next batch: a gap can be at the end |
| Partial copies on the owner's voters | Scanned and kept. The owner comes to hold them, so learners must copy them | Only whole segments: gives up to 64 MiB per partition away |
| When a segment counts as lost | In the reconciliation, once all voters that are up have answered | At the resume: records before the gap would be unreadable while the operator inspects them |
| Releases by lost members | They carry the sender's highest epoch, and holders compare it with their fence | Group generations in the topology: a holder's topology can be outdated |

## Faults and tests

The tests are in `RecoveredHistoryScenarioTest`, and those marked * in `SurvivingCopyScenarioTest`.

| Fault | Test | Before the fix |
| --- | --- | --- |
| A suspended group releases a healthy holder's copy | `keepsHistoryOfHealthyHolderInChainOfMoves`* | Read at offset 0: `UNAVAILABLE` |
| A lost member's late release does the same | `ignoresLateReleaseByLostMember` | `UNAVAILABLE` in one of two seeds |
| Copies on the owner's voters are ignored | `keepsHistoryThatOnlyVotersOfOwnerHave`*, `keepsPrefixThatVoterOfOwnerHasCopied` | Start offsets 40 and 38, expected 0 |
| A gap deletes the records before it | `keepsRecordsBeforeAndAfterGap` | Start offset 50, expected 0 |
| A healthy group gets a lost member's bytes | `healthyGroupDoesNotServeAppendsOfUnfencedMember`, `finishesMoveToNodeOfFencedMember` | A corrupt segment; a move still running after 60 s |
| A partition that retention had emptied restarts | `restoresEndOffsetOfPartitionThatRetentionHasEmptied` | End offset 0, expected 38 |
| A repair trusts the reporter's extent | `ignoresCorruptionReportWithExtentOfLostMember`* | An exception on the node thread, or an overwritten segment |

Reading found three more. A repeated `group recover` started the group empty if the survivor was restarting. A segment that
the survivor lacked blocked every learner. Producer IDs of lost entries could be issued again.

On six real processes, 100 records survived before a gap of 3,000. `flotilla read`, kcat and the Java consumer each returned
100 records and reached the end offset, and 110 after the resume and ten appends.

## Random recoveries

The recovery is a second phase of a run, so it takes no seeds away from the disk faults. Its first 8,000 seeds found two faults:

| Fault | Seeds | Test |
| --- | --- | --- |
| In the new code, a lagging voter's report about a replaced history led to its adoption | 4 | `adoptionIgnoresReportAboutReplacedHistory` |
| A suspended group answered a repeated activation with a route, which outranked the real owner's for good | 1 | `suspendedGroupAnswersRepeatedActivationWithoutRoute`* |

A later seed promoted a learner just after a replaced history had added a held segment. The replacement now delays
promotions as an adoption does. In another, the deletion of a restored partition's topic kept the reconciliation from ending
(`RecoveryScenarioTest.finishesAlthoughRestoredPartitionIsDeleted`). In a third, at format version 1, the survivor deleted a segment
that a healthy group on its node had just created. The first and the third have no directed test.

| Defect patch | Failing seeds |
| --- | --- |
| `release-while-suspended` | 4 of 60 |
| `delete-history-before-gap` | 11 of 100 |
| No branches (not kept; the scenarios cover it) | 1 of 60 |

## Faults from larger sweeps

No checker was changed for these. The tests without a class name are in `RecoveredHistoryScenarioTest`.

| Fault | Fix | Rejected, by reasoning | Test | Before the fix |
| --- | --- | --- | --- | --- |
| The survivor was a learner without the adopted history, and the outdated voter that had it was deleted | The survivor first copies from the replicas that answer within 2 s | Preferring the voter: loses the learner's later entries | `keepsHistoryOfOutdatedVoterThatSurvivingLearnerLacks`* | A read of the history returned no batch |
| A replay of uncommitted entries displaced a shorter, committed prefix on a voter of the owner | The leader epochs at the end of the prefix are compared, and a diverged replay is dropped | Always the prefix: loses a committed replay's further records | `prefersLongerReplayToCopiedPrefixOnlyIfTheyAgree` | Other records at acknowledged offsets |
| That comparison omitted whole committed segments, so the next segment of a diverged replay followed one (seed 1258625 on be4af24) | The epochs are compared at the end of every segment or prefix that the owner has copied | Scanning every surveyed segment: only those that overlap a replay need it | `SurvivingHistoryTest` | The diverged segment was in the history |
| After a backward clock step, the margin on the clock was below the last producer ID, so a lost block was issued again | The survivor also skips 2^32 IDs after its last block | One ID range per generation: a second restore of one backup would repeat it | `GroupStateTest.survivorSkipsLostProducerIdsThatAreAheadOfTheClock` | The same block |
| A delayed request recovered a group that had regained its quorum, during a later short outage | The request carries its plan's last log index, also from the simulated operator | A minimum time without a leader: a longer outage passes it | `refusesDelayedRequestAfterGroupHasRegainedQuorum` | The group was recovered |
| A duplicate `Restore` step brought back a partition that had been deleted since (10 seeds) | The leader omits partitions that it has owned in the fence epoch | The same check when applying: replicas of the previous release would diverge | `RecoveryScenarioTest.ignoresDuplicateRestorationOfDeletedPartition` | The partition was owned again |
| Lost members that had returned took a move after the recovery, and the partition was deleted with them (1 seed) | The controller's partition requests and Prepare name the generation. A leader refuses an activation whose Prepare it lacks | The generation in the topology: the source's can be outdated. Ending the recovery only after their deletion: they can return later | `RecoveryScenarioTest.lostMajorityRefusesPrepareOfLaterMove`, `.lostMajorityRefusesActivationOfLaterMove` | The recovered group did not get the partition |
| A suspended group applied an age limit to its outdated ownership while the real owner had no leader. That deleted its segments and released other groups' copies (2 seeds) | A suspended leader neither adopts nor expires | Raising the real owner's start offset: the limit can have been lifted since | `keepsHistoryThatExpiresOnlyForOutdatedOwner`* | Read at offset 0: `UNAVAILABLE`, or no batch |

## A plan names segments that are then deleted

In seeds 540229, 562712 and 581544 on 027108c, a reader never got past one offset. One voter of a healthy owner had a prefix of
the lost segment, and reported it. The survey then waited 1.5 s for a lost voter, and an ordinary replacement removed the first
one meanwhile. The owner came to hold a segment that no member had, which also stalled its learners. Reading found three more
ways to invalidate a plan. The tests are in `HistoryReplacementScenarioTest`.

| Fault | Fix | Test | Before the fix |
| --- | --- | --- | --- |
| A replacement removes the only voter that has a lost holder's history | While a group has no leader or a recovery runs, a group with remote history keeps its responsive voters | `defersReplacementOfOnlyVoterWithHistoryOfLostHolder` | The voter was removed |
| The plan names a segment of a voter whose removal has begun | The step names the surveyed voters, and the leader compares them with its latest configuration | `ignoresHistoryFromVoterThatWasRemovedAfterSurvey` | A move still running after 60 s |
| A delayed plan replaces a later one | The step names the index of its inventory, which must not precede the last replacement or election | `ignoresDelayedHistoryReplacementAfterLaterOne` | A read of the history returned no batch |
| A healthy group delivers an old release under the new fence, although the history has since moved to the lost group | A leader discards its undelivered releases before a new fence, and a suspended holder ignores releases | `ignoresReleaseThatHealthyGroupQueuedBeforeRecovery` | `UNAVAILABLE`; with a recovered holder, `OFFSET_OUT_OF_RANGE` |
| That fix answered an ignored release with success. A copy that was adopted after the last inventory of its owner was then never dropped | A suspended holder refuses the release, so the owner repeats it | `SuspendedHolderTest` | The copy still held after 60 s, in 8 of 8 seeds |

Rejected, by reasoning:

- Ending the recovery only when a quorum has each such segment. The recovered group would serve nothing during that copy, which
  can take hours.
- Surveying held segments again in each round. A voter that is restarting would turn intact history into a gap.
- Requiring remote history for every promotion. A lost holder would then block the repair of a healthy group.

## A survivor with damaged files

These faults were found by reading. The tests are in `DamagedSurvivorScenarioTest`.

| Fault | Fix | Test | Before the fix |
| --- | --- | --- | --- |
| A truncated open segment has its full length after a restart, so the survivor did not wait for its repair, and the peer that had the bytes was deleted | The survivor scans its damaged segments and overwrites them from a peer's longer prefix. Waiting for the ordinary repair was rejected: an outdated peer cannot supply its last block | `repairsOpenSegmentFromOutdatedVoter` | Batches were missing from the log |
| A holder dropped all of a truncated segment | It holds the intact prefix | `keepsIntactPrefixOfSegment`, with a move | The same |
| The repair of a shortened segment never ended, and blocked the verification of its prefix | A repair that is longer than every extent of its segment is cancelled | The same, without a move | No adoption within 60 s |

## Requests from before a fence

These too were found by reading. The tests are in `RecoveryFenceScenarioTest`.

| Fault | Fix | Rejected, by reasoning | Test | Before the fix |
| --- | --- | --- | --- | --- |
| A returned majority confirmed a release | The release names its sender's fence, and a leader that knows only lower epochs refuses it. Handoffs pass the fence to groups that are created later | The holder's generation in each history range: every recovery would rewrite all ranges | `lostMajorityRefusesReleaseOfRecoveredCopy`, `groupThatIsCreatedLaterInheritsFence` | The recovered group kept the copy |
| A lost catalog deleted a restored partition, and a delayed resumption applied to a later recovery | Creations, deletions and resumptions name the catalog's fence, and a leader with a higher one refuses them | Restoring the partition again: its records stay deleted | `refusesDeletionOfRestoredPartitionByLostCatalog`, `refusesResumptionOfEarlierRecovery` | The reconciliation did not end; the partition was writable |
| Two recoveries from one backup of the catalog had the same fence | Each generation of the catalog starts 10 million epochs above the previous one | Reading the groups' fences: an equal one looks like the running recovery | `secondRecoveryFromSameCatalogBackupHasHigherFence` | Epoch 1,020,001 twice |

## Wrong guesses

- Forbidding adoption during a suspension seemed sufficient. But that adoption had saved history that the lost members had
  adopted and released, so the survivor now holds what it has copied (`keepsHistoryWhoseAdoptionTheSurvivorMissed`).
- An early variant of the first patch failed 2 of 120 seeds. Shared segment stores seemed to hide it, but separating the groups
  gave 2 of 160. The cause was a reconciliation that ended within one maintenance interval. Delaying it gave 12 of 160.
- The checker first demanded the copies of voters that were down during the recovery, and failed six seeds. It also
  took an uncommitted attempt in the survivor's log for the acknowledged retry at the same offset, in three seeds.

## Limits

- A copy on a voter that is down during the reconciliation is not used.
- A segment that only one voter of the owner has is a single copy until the others have downloaded it. If that disk is lost
  meanwhile, reads of the segment fail and the owner's learners stall until retention or a deletion removes it.
- Where no committed copy contradicts them, the survivor's uncommitted entries can fill the offsets of lost records.
  Only the owner's copies of lost segments are compared with them, not segments that a third group holds.
- A group that restarts empty has only the clock to avoid the producer IDs of its lost members.
- If a segment file of the survivor lacks bytes that no peer has, the later batches of that segment are lost too.
- A corrupt block on the survivor that no peer has keeps the group at one voter. Runs with a flipped bit have no recovery.
- Format version 1 has no gaps, branches, fenced releases or remembered seals. Random recoveries at that version lost
  surviving records before a gap in 9 of 9,600 seeds, so this release [takes no step of one](formats.md#a-lost-majority-before-the-raise) there.
