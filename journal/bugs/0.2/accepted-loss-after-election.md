# A recovery waits for a lost node after an election of the catalog

Open in 0.3, and [fixed in 0.4](../../decisions/offsets-after-recovery.md). Found by `bin/simulate --replay 9415270` on 7847dc4. It is a cost of [the wait for silent voters](history-on-down-voter.md#cost), and had no test.

**Symptom.** Group 2 lost nodes 4 and 5, and with them seven offsets of a partition that had moved on to group 3. Node 4 was also a voter of group 3. The catalog's leader
crashed 0.9 s after the recovery had begun. The recovery then named group 3 as awaited until the run timed out, and group 3 did not promote the successor of node 4.

**Cause.** A step that gives up records waits for every silent voter of the owner, except for the lost nodes of a confirmed plan. `AbsentNodes` keeps those only in the
memory of the catalog's leader. The simulated operator retires lost nodes only after the recovery, so it never ends that wait. The seed passes if the set outlasts the
election, and also if the operator retires node 4, as `status --problems` advises.

**Rejected.** Deriving the lost nodes from the group's former voters. A report of a node revokes the acceptance of its loss, because its disk then exists. A new leader would
not know of that report, and could give up the only copy while the node restarts.

**Not tried.** Replicating both the acceptance and its revocation. That changes the catalog's format, and a revocation that has not committed before an election has the same risk.

**Tests.** In `AcceptedLossTest`, `recoveryWaitsForLostNodeAfterCatalogElection` asserts the wait and its end by a retirement. `recoveryDoesNotWaitForLostNode` has no election.
The simulator is unchanged, so a seed with this sequence still fails.
