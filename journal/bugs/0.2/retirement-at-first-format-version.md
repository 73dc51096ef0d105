# At format version 1, a new group gets a voter on a retired machine

Open until `upgrade finish`. Found by `bin/simulate --replay 9404912` on 7847dc4.

**Symptom.** The disk of node 5 was emptied, and the node was retired while it was down. It started once more, and the operator switched it off when it saw the operation's success.
A resize 0.8 s later created group 4 on nodes 4, 5 and 6. After a power loss of all nodes, the other two voters waited for node 5.

**Cause.** At format version 1, [a new directory ends a retirement](../../decisions/controller-and-planner.md#a-retirement-outlasts-the-disk). The catalog therefore took node 5 for a usable node, and
had not yet noticed its silence. No witness survived the power loss, so the wait is the [documented one](rolled-back-voters.md#cost). The simulated operator never starts a retired
machine. The seed passes if it starts node 5 with empty directories.

This is not [the voter that is created after a reboot](new-replica-after-reboot.md): both waiting replicas existed before it, and the seed's log is identical with that change of the check.

**Not fixed.** Release 0.1 applies the same registration and ends the retirement, so the catalog's replicas would disagree. The leader could withhold the registration instead, but
`node reinstate` needs version 2, so no retired ID could be used again before the upgrade is finished.

**Tests.** In `RetirementAtFirstFormatVersionTest`, `newGroupWaitsForRetiredNodeAfterPowerLoss` asserts the outage and its repair, and `newGroupAvoidsRetiredNodeAtLaterVersion` runs at
version 2. The simulator is unchanged, so a seed with this sequence still fails.
