# A group that was restored behind its last term acknowledged appends at used offsets

Found by a model-made test of the operator's tools.

**Symptom.** One group's nodes were restored with empty state directories, from before four elections, while the catalog kept running. The group elected a
leader of an old term. It acknowledged 100 appends that no consumer could read, and `status` showed no leader.

**Cause.** The catalog and the routes ignore a leader of an earlier term, but nothing stopped it.

**Fix.** The controller asks such a leader for a ReadIndex round. A quorum that still follows it has lost the later term, which a deposed leader's quorum
has not. The controller then closes the voters, and `status` names `group recover`.

**Rejected.** Raising the group's term would let it serve by itself, at the offsets of acknowledged appends and without an accepted loss.
The case first demanded that, and now demands that the group acknowledges nothing that it does not serve.

**Cost and limits.** The group waits for the operator. It can acknowledge appends between its election and its first report, and a recovery keeps those.
A restart reopens the replicas. A group whose new term reaches the known one [continues by itself](limits-of-recoveries.md).

**Tests.** `AbsentReplicaScenarioTest.groupThatIsRestoredBehindItsLastTermReusesNoOffset` failed before the fix. The case is `restores.group_beside_running_catalog`.
