# A group refused appends while the pacer throttled the voter that its quorum needed

Found by a model-made test of the core on real processes.

**Symptom.** With `max_transfer_rate 2M`, a voter restarted 100 MB behind, and another one was killed. The two running voters
acknowledged nothing for 48 s, the backlog divided by the cap.

**Cause.** The pacer applied the cap and the delay feedback to every download. Its floor is the group's append rate, which this
outage makes 0.

**Fix.** A member that catches up asks its leader twice a second whether the voters that follow the log form a quorum
(`QuorumWaitMonitor`). While they do not, the pacer ignores the cap and the latency of disks. It still follows the network's round
trip, which protects heartbeats. The leader decides because a follower cannot see that a second voter lags too.

**Failed attempt.** Only lifting the cap left one seed at 26 s: a rate that has seen congestion grows slowly, and hardly at all from
a low cap. The rates now start anew, and their floor ignores the cap.

**Cost.** The whole node's downloads are expedited meanwhile, so they can delay the appends of its other groups. The group still
refuses appends for as long as the copy takes at full speed, and `status` shows `voter_behind` or `no_leader` then. The new endpoint
needs no format version: a leader of release 0.2 does not answer, and the copy is paced as before.

**Test.** `CatchUpScenarioTest.transferCapAppliesOnlyWhileQuorumDoesNotWaitForVoter`.
