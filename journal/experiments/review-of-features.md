# Review of the features

This review was made by a model that had written none of the code. It covers the commits from `41097c3` to the one that adds
this file. The method was reading, and a failing test for each suspected defect of the product.

## Findings

| Finding | Evidence | Outcome |
| --- | --- | --- |
| After `group recover`, a lost member that returned and was rebuilt served bytes of lost appends at reassigned offsets, or stopped with an exception. Verification reads a segment through the store, which trusts buffered bytes. The earlier scenarios had only returning copies that were longer than the group's, and those are deleted | `returningMembersDoNotServeLostAppendsFromMemory` failed on 8 of 8 seeds | A discarded replica's segments are evicted from memory before they are verified |
| The same for a segment that the survivor never had. It stayed, and the store skipped the new bytes as already present | `returningMembersDropSegmentThatSurvivorNeverHad` failed on 8 of 8 seeds | A new member deletes such segments |
| A catalog that was recovered from an outdated replica issued the partition IDs of a deleted topic again. Groups keep the fences of those IDs, and can still own the partitions | `recoveredCatalogFinishesLostDeletionAndIssuesNewPartitionIds`; its first form got IDs 3 to 5 twice | The topology has the next partition ID, and the recovery finishes the deletion |
| The default `--max-connections` ignored the heap, and an input buffer could double to 192 KiB outside the budgets | Computed, not measured | [96 KiB per connection](../decisions/kafka-memory-bounds.md), and one connection per 150 KiB of heap |

`docs/guarantees.md` lacked consumer groups, topic deletion, permissions and the effects of a recovery. The simulator now
deletes and extends topics, which found nothing in 400 seeds with 798 deletions. Maintenance of a zone has a scenario.

## Changed tests

| Change | Verdict |
| --- | --- |
| Bit flips in `DiskLossFaults`, `DiskScenarioTest` and transfer's `TestNode` | As strict: they hit stored bytes and no padding |
| The audit, which was not adapted to padded files | Its flips could hit padding, and its comparison would have rejected a padded shorter copy. Both now omit trailing zeros |
| `DemoIT` started all nodes before the stock client's load | Weaker: that client never met a new node. Restored, so only `scripts/season` uses `--prestart-nodes` |
| `Verifier` skipped a partition that the log did not return | Weaker. Restored for the partitions of its share |
| `ArchitectureTest` lets `kafka` use `security` | Weaker, because `security` could use `node`. It may now use only `common` |
| Four defect patches | As strict: each is detected within two seeds |
| `StockClientTest` and `ControlApiTest` expected groups and timestamp lookups to be unsupported | Outdated, and replaced by tests of the features |
| `TestRequests` has a timeout of 120 s instead of 1 s | As strict: the field was ignored, and `ProduceTest` now tests it |
| The compatibility suite waits for the consumers before it stops the producers | As strict: every sent key must still be stored and consumed |
| The kafkajs driver sends one partition per call | Accepted, and documented as a limit of that client. The driver also retries every error, so it does not show that errors are retriable |
| Constructor arguments, fakes and added cases elsewhere | No assertion changed |

## Read without a finding

Direct segment writes and their order with repairs; the `syncfs` of a checkpoint; reused read arrays; the checkpoint schedule; packed producer rows and
their early expiry; deferred application of entries; split reads, batched syncs and the conditions of a promotion; batched history
downloads; topic deletion against moves; the coordinator's fencing, loading and compaction; SCRAM, certificates, the admin
port's roles, and the permission checks of Produce, Fetch, Metadata, offset lookups, topic changes and group requests.

## Known and not fixed

These follow from reading, and have no test.

- A returning member keeps its lost bytes until it is fenced. If the partition has moved to another group on the same node,
  that group's replica can take them for its own meanwhile.
- A coordinator whose wall clock jumps ahead by 30 days deletes the offsets of groups without members.
- An unknown user fails SCRAM one message earlier than a wrong password, which shows whether a user exists.

## Not checked

The pacer's control loop, monitoring and the status page, packaging, the command line, the load generator, the light client except its
handshakes, slow-disk detection, and the scripts. The audit was not run after its change. No test opens 5,000
connections to a node with a 1 GiB heap.
The simulator syncs each file by itself, so no power-loss test covers the `syncfs` call.
