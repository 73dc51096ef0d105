# Review of the second release

This review was made by a model that had written none of the code. It covers the commits from `bc162b8` to the one that adds
this file: every changed test, checker, fault and defect patch, and the product code of `common`, `raft`, `storage`,
`transfer`, `partition`, `cluster`, `catalog`, `coordinator`, `node` and the produce path of `kafka`. The method was reading,
and a failing test for each suspected defect.

## Findings

| Finding | Evidence before the fix | Outcome |
| --- | --- | --- |
| A recovery at format version 1 raised the cluster to version 2. A voter described a partly copied segment with its index, which needs version 2, and a recipient takes a frame's version for the cluster's. Nodes of the previous release could then read no frame | `partialCopyOnVoterDoesNotRaiseFormatVersion`: version 2 on both seeds | At version 1 a voter reports only whole segments, which are all that the planner uses there |
| So did a recovery request with a `generation`, even as a dry run that was refused | `requestWithGenerationDoesNotRaiseFormatVersion`: version 2 on both seeds | The request is refused as invalid before it is forwarded |
| Both have one root: any ungated value finished the upgrade, without its rounds | | `Messenger` drops and logs a frame above the cluster's version (`FrameLayoutTest`). `RollbackIsPossible` reports that, and now also runs in every scenario at version 1 |

Random seeds missed both, because `RollbackIsPossible` ends with the upgrade request, which precedes the recovery phase. With
every cluster held at version 1, and a recovery wherever one is permitted, 100 seeds had 80 recoveries and no further value of
version 2.

With the fix, `UpgradeIT` passed against the previous release, with 210,152 acknowledged appends.

## Confirmed and not fixed

- In that experiment, 19 of the 80 recoveries lost an acknowledged append that a surviving replica had. In 17 it was below
  the start offset, which fits the documented deletion of the history before a gap. In the other 2 the copy was on a lost
  node that had returned. An operator cannot avoid this, because `upgrade finish` is refused while the lost nodes are down.
- In one more seed, a group was recovered a second time after a replay of old messages had begun, and a producer then made no
  progress. At version 1, a request has no generation that would identify a repetition.

## Suspicions that did not hold

| Suspicion | Result of reading |
| --- | --- |
| An existing command is applied differently | With every new component at its default, `partition`, `catalog.state` and `coordinator` reach the same state and segment bytes. `expireSegments` differs only if two ranges name one copy, which needs version 2. `minTimeMillis` skips only scans that would drop no row |
| A commit record in the WAL covers an entry that is replaced later | A flush writes its entries before it applies any, and the record follows them |
| A copy or a verification file is trusted after the previous release has run | An intact primary overwrites its copy, and a sentinel guards the registry's. An outdated verification state only delays votes |
| New work on the append path | 8 bytes per frame, one small WAL record per write of a replica, and one more fsync when a replica becomes idle. Only a retry reads a segment, and only sequence 0 adds a lookup. Not timed |

## Changed tests

| Change | Verdict |
| --- | --- |
| New parameters, tags, renamed constants and moved helpers | No assertion changes |
| `ProduceTest`, `ProducerTableTest`, `ControlApiTest`, `StockClientTest`, `RetentionIT`, `AdminServerTest` | They pinned behavior that was changed on purpose, and pin the new one as exactly |
| `RetentionPolicyTest`, `ExpiryKeepsLimits`, `CheckersTest` | The same boundary of 1 ms. The checker is stricter, because it reads no clock of a node |
| `MembershipTest` and `LostWritesTest` damage both copies of a file; `ManifestFuzzTest` accepts a reported loss of one replica | As strict. `FileDamageTest` has the missing manifest and the single copies |
| `dropsHistoryThatOnlyTheLostSourceHeld` | Unchanged, and runs at version 1. Version 2 must keep more |
| `ConsumerMembershipTest` commits an offset first | As strict: the simulated coordinator now deletes unused groups within a second |
| `DiskSpaceTest`, `MaintenanceScenarioTest` and the full-disk fault count the reserve file as free space | The node has as many bytes as before |
| `ArchitectureTest` permits `schema`, and a lock and a volatile field in `SpaceReserve` | Looser by these named exceptions. The lock is taken only at the start and by I/O threads |
| `DiskLossFaults`, `LossGate`, `DecidingVoterFault`, and the new message, network and fsync faults | Wider. 100 seeds had 160 losses of synced data |
| `BatchId` has the CRC, and only sequence 0 shows a reused producer ID | As strict: the order check finds two stored versions of a sequence |
| `ProducerWorkload` gives up its window after a conflict, or after a retry whose original has expired | A conflict is accepted only from producers that rebuild batches, which are new. The second case is looser in liveness, and follows a deliberate change: such a retry was acknowledged, and now has an unknown outcome |
| `Checkers`, `OffsetsAreDense`, `SingleOwner`, `HoldersKeepHistory` and the clients exempt recovered partitions | The exemptions begin after a complete final read under the old rules |
| `CommitNeedsMajorities` counts a sent acknowledgment | A correction: only on a damaged disk, and in the leader's term |
| `start-behind-marker` names a scenario | Random seeds no longer have to detect it. The scenario passes without the patch and fails with it |
| `release-copy-of-any-epoch`, `allocate-no-reserve` | The same defects on changed lines |
| `release-copy-of-any-epoch`, `read-without-read-index` and `fetch-offset-without-read-index` name scenarios too | Each must still be detected, but the runner no longer shows that random seeds do so. These three scenarios were not run in this review |

These changed after seeds or the test had failed:

| Change | Verdict |
| --- | --- |
| `RecoveryPhase` ignores unadopted copies that appear after the reconciliation | A correction: their machine was down then, and the promise names reachable voters |
| `SurvivorsStayReadable` ignores a replayed batch that was acknowledged in a later epoch | A correction: that copy is a failed attempt |
| The simulated operator retires lost nodes | The manual has this step, and the limit on replacements that requires it |
| Random recoveries run only at version 2 | **Narrowed around a real loss**, the first open item above. Not restored, because those seeds would fail |
| A run with a flipped bit has no recovery | **Narrowed around a documented limit**: a corrupt segment without an intact copy keeps the group at one voter |
| `SimulatedDisk.losePower` raises the capacity to the used bytes | A correction: a disk cannot hold more than its capacity, and it still has no free byte |
| `keepsHistoryThatOnlyVotersOfOwnerHave` expects a listed partition at version 1 | It follows a change of the product, and still demands every record |
| `oscillatingWallClockExpiresNoProducer` has fewer producers | As strict: with the wall clock in the append entry, it fails on both seeds (offset 41,949 or 42,056 instead of 0) |

A unit test has replaced `followerKeepsRunningIfItsDiskFillsBetweenTwoMeasurements`. That scenario still passes, so its
removal hides nothing.
