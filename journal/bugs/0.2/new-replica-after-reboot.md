# A voter that is created after a reboot waits for a lost one

Open. Found by `bin/simulate --replay 9350914` on 28dce67, after the checks had become [stricter](lenient-tests.md).

**Symptom.** A group was created on nodes 1, 4 and 5. Node 5 lost power before it had created its replica, and node 1 was destroyed 0.9 s after node 5's start.
The replica was created 0.4 s later, and waited for node 1.

**Cause.** A disk without the replica can be a snapshot from before its creation, so after a reboot the replica of any existing group counts as rebooted.
Node 1 was a contact of node 5 until the power loss, so no witness could excuse it. This is the [documented cost](rolled-back-voters.md#cost) of a voter that dies
while another is rebooting.

**The check was wrong.** `WitnessedFailures` took a node for confirmed once all its replicas were, which holds at once for a node without any. So the simulated
operator refused the documented repair. A voter that its node lacks after a reboot is now judged by the last report before that reboot, as an existing one is,
until it has been created and confirmed. All other replicas are judged as before. The seed passes on 28dce67 with this change alone.

**Rejected.** Taking a new replica for current. After a rollback it could elect a leader without acknowledged appends.

**Not tried.** The replica also waits if the lost voter was no contact, because witnesses vouch only for replicas that the disk has. The node would have to keep
its unconfirmed runs for replicas that it may get later. The check does not excuse that wait.

**Tests.** In `NewReplicaAfterRebootTest`, `groupWaitsForLostVoterAfterReboot` asserts both outages and their repair, and `snapshotFromBeforeCreationDoesNotVote`
has the rollback that needs the wait.
