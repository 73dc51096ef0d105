# A quorum of full nodes

Found by a model-made test of storage, on real processes.

**How it showed.** Two members of a group fell below half their reserve through appends to their other groups. The group then elected no leader,
served no reads, and could not apply a shorter retention.

**Cause.** Such a follower dropped every `AppendRequest`, also a new leader's first entry and `ExpireSegments`.

**Fix.** Down to an eighth of the reserve it accepts requests without appends that continue its log. An append that was in flight can precede those
entries, so it accepts any request once the leader's commit index has stood still for a second. The leader bounds what that can be: it refuses appends
unless a quorum has space, and a silent voter no longer counts for that while another is full.

**Rejected.** Answering every probe. The rejection makes the leader send its whole window of appends again at each heartbeat.

**Cost.** With one dead and one full voter, appends are refused at the reserve, and no longer time out at half of it.

**Tests.** `full_disks.full_majority`, and `DiskSpaceTest#quorumWithExhaustedVotersElectsLeaderAndAppliesRetention`, whose six variants failed before.
