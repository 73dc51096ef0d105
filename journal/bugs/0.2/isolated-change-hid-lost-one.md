# A change in an isolated catalog hid a lost retention or a deleted user

Found by a model-made review, and reproduced by model-made cases on real processes.

**Symptom.** The catalog's majority returned to a backup, and changed a topic or a user before it reached the other nodes. A removed size limit then
deleted 672 acknowledged records, and a node accepted a deleted user again.

**Cause.** [The detection](lost-retention-and-users.md) compared counters, which any later change raises. A merge took the users of only one side.

**Fix.** Each change of an existing topic or of a user names its leadership: the leader's random process ID plus its term. Topologies and reports have a version
vector, with the last change of each of the latest 32 leaderships that made one. A node refuses a topology that lacks a change of its own, and its report leads to a merge, also
if it returns after an earlier merge. No change waits for reports, so an ordinary election blocks nothing.

The merge keeps the higher retention limit, as before. It replays the catalog's changes of users that the lost topology lacks on that topology's users, so deletions and
revocations of both sides stay. For that, the catalog logs its latest changes of users, without verifiers, up to 10,000 changes plus grants.

Nodes with the catalog's topology now refuse more lost ones, and ignored every version up to a refused one. A refusal therefore expires 5 s after the last fetch.

Raft's leadership ID was not used, because a leader that was elected before `upgrade finish` has none.

**Cost.** Format version 3. Up to 516 bytes per topology and report. A node that returns late with a lost change causes another merge, which cancels unfinished
operations and raises each retention limit to that of its topology.

**Limits.** These follow from the code. Only the second has a test.

- The loss stays hidden if 32 leaderships change topics or users, at higher versions, before a node with the lost change reports. So it does if the leader's process
  resumes from a memory snapshot and keeps its term.
- Users are not merged if the catalog has changes that it cannot replay: evicted ones, or those that it has merged from another rollback. The side with the higher version wins.
- Until the merge, the restored nodes apply the catalog's retention and users.

**Tests.** These failed before the fix: `rollbacks.retention_after_isolated_change`, `rollbacks.deleted_user_after_isolated_change`,
`longerRetentionStaysAfterIsolatedChangeOfOtherTopic` and `lostAndIsolatedDeletionsOfUsersBothStay` in `CatalogRollbackScenarioTest`, and
`DistributionTest.versionBelowRefusedTopologyIsFetched`. `AccessMergeTest` covers conflicting changes, a second merge and both evictions.
