# Deliberate defects

## Problem

Passing seeds mean little unless the simulator fails when the product is wrong. So each patch in
`testing/simulator/defects/` breaks one safety rule, and `testing/simulator/defects/run` counts the seeds, from 0,
until one fails that passes without the patch. The patches are not switches in the product.

## First result

All 31 defects are caught, on commit 1bc6949. The run took five minutes with 10 threads on a busy
machine. Any change to the sources changes the runs, so the counts show only an order of magnitude:
`read-without-read-index` needed 150 seeds a few commits earlier.

| Defect | Seeds | Violated check |
| --- | --- | --- |
| `accept-after-seal` | 3 | Read is stale |
| `accept-older-route` | 20 | No progress without faults |
| `acknowledge-before-fsync` | 1 | Acknowledgment precedes the fsync |
| `acknowledge-by-index-only` | 6 | Offset is reused |
| `adopt-on-one-voter` | 1 | Voter lacks adopted history |
| `commit-entry-of-earlier-term` | 1 | Commit of an earlier term |
| `commit-on-new-majority` | 1 | Commit without a durable majority |
| `commit-on-old-majority` | 2 | Commit without a durable majority |
| `commit-unverified-suffix` | 8 | Replicas apply different entries |
| `count-leader-before-fsync` | 1 | Commit without a durable majority |
| `delete-undrained-group` | 3 | No progress without faults |
| `drop-producer-changes` | 1 | Pause is too long |
| `expire-below-size-limit` | 16 | Batch is deleted early |
| `ignore-fsync-error` | 71 | No progress without faults |
| `keep-durable-index-after-truncation` | 4 | Acknowledgment precedes the fsync |
| `promote-lagging-learner` | 1 | Voter has no snapshot |
| `publish-manifest-before-segments` | 3 | No progress without faults |
| `read-without-checksum` | 11 | A node throws on corrupt bytes |
| `read-without-read-index` | 18 | Read is stale |
| `release-before-adoption` | 1 | Copy is released before its adoption |
| `release-copy-of-any-epoch` | 12 | Copy is released before its adoption |
| `release-wal-past-manifest` | 19 | Node with an intact disk is rebuilt |
| `rename-before-fsync` | 6 | A node cannot start: its identity file is empty |
| `reuse-leader-epoch` | 1 | Pause is too long |
| `seal-after-cancellation` | 22 | No progress without faults |
| `skip-wal-fsync` | 1 | Acknowledgment precedes the fsync |
| `start-behind-marker` | 19 | Replicas apply different entries |
| `vote-before-fsync` | 6 | Vote is forgotten |
| `vote-for-shorter-log` | 12 | Truncation of committed entries |
| `vote-twice-in-term` | 2 | Two votes in one term |
| `vote-with-old-disk` | 8 | Replicas apply different entries |

"No progress without faults" means that an operation, a producer or a reader had not finished four
simulated minutes after the last fault. We did not trace each of those runs to its end.

## What survived at first

With checks on the clients' history alone, 13 of the first 29 defects survived 60 seeds. A third
replica, or the automatic rebuild of a node, repaired the damage before a client saw it. More seeds
might have found some, at one CPU second each. We chose to check the rules themselves on the replicas
and their messages, and to aim faults at short phases. No check knows about a patch.

| Survivor | Change to the simulator |
| --- | --- |
| `commit-on-new-majority`, `commit-on-old-majority`, `count-leader-before-fsync`, `commit-entry-of-earlier-term` | `CommitIsDurable` counts majorities at each commit, without the product's quorum function |
| `acknowledge-before-fsync`, `vote-before-fsync` | `RestartKeepsResponses` compares a restarted replica with what it had sent; a power loss directly after a vote |
| `ignore-fsync-error` | A failed fsync drops the unsynced writes; the rebuild of a node with intact disks is a failure |
| `adopt-on-one-voter` | `VotersHoldHistory` looks at every voter's store at the adoption |
| `release-copy-of-any-epoch` | Moves in chains and back; `HoldersKeepHistory` |
| `vote-with-old-disk` | A rollback of the only follower with the latest commits, followed by the isolation of the leader |
| `read-without-read-index` | Readers that return to old leaders, and suspended machines (`cluster-simulation.md`) |
| `keep-durable-index-after-truncation` | It survived another 150 seeds, because it needs a power loss within one fsync of a truncation. `AcknowledgmentFollowsFsync` needs no fault |
| `seal-after-cancellation` | It survived another 150 seeds. Cancellations within milliseconds of a submission, and the delay of one kind of message |

The changes were added together, so the table names the one that we aimed at each defect, not a
measurement of each alone. A seed costs about 1.1 CPU seconds, compilation by the JVM included.

The counters of rare states, in 400 seeds: 117 leader changes in a joint configuration, 20 failovers
between seal and activation, 134 moves back to a holder, 230 chained moves before an adoption, 140
cancellations before the seal, and 431 snapshots to a voter.

## What the stronger simulator found in the unpatched product

Three of its first 200 seeds failed, all after the new rollback, and all outside the failure model.

- Twice, committed entries were overwritten. The power loss before the rollback had also dropped the
  marker's unsynced updates, and the leader was unreachable: the documented majority failure. It is
  easier to reach than it sounds. A disk that loses synced writes in a power loss does it, if the
  marker was last synced before those writes. The fault now syncs the marker or erases it.
- Once, the catalog stopped for good. One voter had lost its marker and not yet confirmed a new one,
  a second lost its disk, and the first restarted and waited for the second forever. The simulator
  now counts a node as repaired only when its marker is confirmed. The product made this window too
  long: it confirmed the marker only when all replicas had applied their whole log at the same
  moment, which continuous load prevents. Commit a291347 fixes that.

## Limits

- After a failed fsync, Linux can keep serving the lost writes from the page cache. The simulated
  disk drops them at once.
- No defect covers `init`, or the Kafka protocol layer, which the simulator does not run.

A second, model-made review checked the two restrictions of `DiskLossFaults` against the failure model. Each excluded
run had two failed members in a group of three, and `docs/guarantees.md` names both cases.

## After topic deletion joined the workload

On 9445f12 all 31 defects are still caught, but two need far more seeds: `release-copy-of-any-epoch` 332, and
`seal-after-cancellation` 1,117 instead of 22. The rest need at most 44. The cause was not investigated; the workload seems to
reach a cancellation that races with a seal much less often, and should be sharpened again.

## A limit of 200 seeds, in CI

The first failing seed is one sample, and each change to the sources draws another. What CI needs is a rate: a defect that
fails 3% of the seeds survives 200 of them with a probability of 0.23%, and one that fails 5% with 0.004%. `--measure` prints
the rate. We wanted 3% or more from faults and invariants, which also find unknown bugs, and a directed test otherwise.
A stored failing seed per patch was no option, because it lasts only until the next change.

| Defect | Failing seeds before, of 240 | Change | Afterwards | In CI |
| --- | --- | --- | --- | --- |
| `seal-after-cancellation` | 1 | Slow handoffs; `CancelledMovesStayUnsealed` | 19 of 240 | seeds |
| `promote-without-segments` | (new; 0 of 400 on bc162b8) | Moves into a group with a learner; `LearnerCopyFault`; `VotersHoldHistory` checks promoted segments | 7 of 100 | seeds |
| `accept-older-route` | 16 | `RouteEpochsNeverDecrease`; replay after a message of the same kind | 37 of 60 | seeds |
| `ignore-fsync-error` | 7 | An error at the next fsync, besides one at any file operation | 16 of 80 | seeds |
| `release-copy-of-any-epoch` | 2 | Replay after a message of the same kind | 7 of 240 | test |
| `read-without-read-index` | 11, and 4 some commits later | Leaders are suspended beyond an election | 6 of 80 | test |
| `start-behind-marker` | 6 | None | 8 of 240 | test |
| `fetch-offset-without-read-index` | 2 | Fetches from replaced coordinators | 2 of 240 | test |

In the first column of counts, about one seed also failed without a patch. Of the other defects, `trust-stale-topic-name`
had the lowest rate, 13 of 240. The changes of a row were measured together, with one exception: with delays of random kinds
of message but no slow handoffs, `seal-after-cancellation` failed 3 of 60 seeds, and with them 6 of 100, which is no
measurable difference.

One run of all 47 defects took 78 CPU minutes, or 13 minutes with 8 threads at a load of about 44 on 32 cores. Only
`start-behind-marker` had its test then. `fetch-offset-without-read-index` survived, `forget-regression` needed 89 seeds, and
the others at most 41. `read-without-read-index` has a test because its measurements lie on both sides of 3%.

Wrong guesses and rejected options:

- The section above reads the step from 22 to 1,117 seeds as a change in the workload. At a rate near 0.4%, both are
  possible draws (about 8% and 1%), so the rate may always have been low.
- `deposedCoordinatorNeitherReadsNorCommits` looked like the directed test for `fetch-offset-without-read-index`, but passed
  with the patch: its fetch shares a flush with a commit, whose failure refuses both. That is why the script runs each test
  with and without the patch. `deposedCoordinatorRefusesFetchWithoutConcurrentCommit` sends the fetch alone.
- `start-behind-marker` needs the deciding voter's rollback with an intact marker. More weight for that variant would take
  runs from the variants that detect `forget-regression` and `forget-missing-marker` (15 and 16 of 240), so we did not try it.
