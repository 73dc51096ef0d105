# Simulating the whole cluster

## Problem

The dangerous moments of a move or a replacement last about a millisecond. Tests on real processes
rarely hit them and cannot repeat them.

## Choices

- **Production nodes behind their public interfaces.** Clients call `LogService` and `AdminClient`
  over a model of TCP. Only the majority checker and the choice of fault targets look at replicas.
- **Log statements are the counters.** A Logback filter counts each message format, so the nodes
  need no instrumentation, and a replay prints the same statements with simulated time.
- **Each run uses a random subset of the faults,** so that some runs push one kind far.
- **Faults aim at messages.** Two in three wait for the next message of a kind drawn uniformly from
  all kinds seen, and strike its sender or recipient within 2 ms.

## A passing run proved less than we thought

After two fixes, 1,500 seeds passed. But of 2.5 million acknowledgments only 3 fell into a joint
configuration. So we broke the product on purpose and ran 60 seeds for each defect.

| Defect | Failed seeds at first | What we added | Failed seeds then |
| --- | --- | --- | --- |
| Joint quorum ignores the old voters | 0 | A partition as the joint entry is sent | 7 |
| ReadIndex skips the quorum | 0 | Readers that return to old leaders; suspended machines | 2 |
| Writes count as durable before the fsync | 1 | A disk stall that ends in a power loss | 15 |
| Manifest is written before its segments are synced | 28 | | |
| History is adopted before it is copied | 25 | | |
| A handoff omits the producer changes | 55 | | |
| A learner is promoted with segments missing | 0 | Nothing | |
| Activation checks for a stored Prepare instead of the epoch | 0 | Nothing | |

The last two remain undetected. We believe that the first only lowers redundancy until the copy
ends, which no checker measures, and that the second behaves like the original. We did not confirm
either.

## Bugs that it found

1. **An empty poll from a deposed leader** (37 of the first 100 seeds). A poll that timed out while
   leadership was in doubt returned nothing, which a client takes for the end of the log. Such a
   poll now waits until the doubt is resolved, or ends with an error.
2. **A group stayed one voter short** (2 of 200). A replica that found itself regressed was deleted,
   and after an election nobody knew why it was silent. The controller now replaces a member that
   its running node does not report.
3. **A bug in that fix** (1 of 3,000). We had also made a late initial voter start empty, in case
   its node had been restored from a backup. One disk loss in the following second then left the
   group without a majority for good. It gets its initial state again, and waits for the other
   voters only on a node that started without its marker.
4. **A lost marker was not restored under load** (1 of 2,500). The node waited for a moment at which
   every replica had applied its whole log, which a busy follower rarely has. A second node's disk
   loss and a restart then blocked the group. The condition is now that the durable log has reached
   the positions heard at start-up.

The Raft simulation found nothing that the scenario tests had not: 12,000 seeds passed.

## 100,000 seeds

Each sweep ran seeds 1 to 100,044 on 63 machines of 8 cores, in about four minutes. The first, on 6a6a0e7, had five
failures that some 12,000 other seeds had not shown:

- **A new group never elected a leader** (seeds 17005, 67369, 88649 and 99654). One initial voter's machine was gone,
  and a second was on a node that had started without its marker, so it waited for the answers of all. This came from
  the fix for bug 3. The controller recreated a group only after it had lost a majority; one member is now enough.
- **The simulator emptied two disks of one group** (seed 35115), because it trusted the status of a paused leader. It
  now checks that every voter exists on its node.

The second, on 73002bb, had no failure. It acknowledged 339 million appends, and reached these states:

| State | Count |
| --- | --- |
| Leader change in a joint configuration | 31,737 |
| Failover between seal and activation | 2,877 |
| Move back to a holder | 36,206 |
| Snapshot to a voter | 101,793 |
| Chained move before adoption | 58,762 |
| Cancellation before the seal | 39,630 |
| Append acknowledged in a joint configuration | 331 |

A second, model-made review confirmed that seed 35115 was an error of the test, and that the change removed 1 of 225
disk losses. It also looked at the 653 moves that ended as `failed`: all 11 in a sample named a group that an earlier
resize had deleted. The three failed node replacements were not inspected.

## Review of the two checks changed in 6a6a0e7 (model-made, not by their author)

- **`CommitIsDurable`: a test error, and the replacement is as strict.** In seeds 203199, 206456, 206937 and 207311 a new leader was applying old
  entries, and the check counted the voters of a superseded configuration. A majority of the inherited one, which Raft requires, had fsynced them.
- **`DiskLossFaults`: a test error, because the fault left the failure model.** In seed 206778 a power loss dropped the marker's last updates, the
  data disk was rolled back, and the leader was isolated. With only those updates kept, the same run detects the rollback (WAL at 286, marker at 301).
  The committed entries really were lost, so this limit of the product remains, for up to one marker sync interval (1 s); `docs/guarantees.md` excludes it.
- The fault now erases the marker of a node that is down. That is broader than needed, since a process crash keeps the marker, but it changed only 1 of
  278 disk losses in 600 seeds (all passed), and a running victim still covers the rollback under an intact marker. No check was relaxed for this seed.
- All five seeds fail with the old checks and pass with the new ones, also without that commit's product change. `testing/simulator/defects/run --threads 8`
  catches all 31 defects on 6a6a0e7; the largest seed count is 71 (`ignore-fsync-error`). The four defects that `CommitIsDurable` catches need 1 or 2.
