# A member never caught up beside the cleaner

**Found** by a model-made test of release 0.4.

**Symptom.** A compacted partition of 100 MB got 20 kB/s and a pass every 10 s. A learner at `max_transfer_rate 2M`, a voter that had been stopped for 30 s, and a follower behind a link of 20 Mbit/s all lacked most of it after 240 s. No message named the cleaner.

**Cause.** A pass waited only for a quorum, so a slower voter fell out of the leader's log. Each pass gave the segments new IDs, so every round of its copy began from nothing.

**Fix.** `MemberPacer` lets a step wait until every responsive member has the previous one. No pass begins while such a member needs a snapshot or lags by over a second, and a running one ends then, or after a wait of 10 s. `status --problems` shows that as `compaction_stalled`.

| Option | Result |
| --- | --- |
| Check only at the start of a pass | The running pass still pushes a slow voter out of the log |
| Wait without a limit | A node runs one pass at a time, so one member would stop the cleaning of all groups that the node leads |
| Wait for a full member too | It copies nothing, and can need the pass to get space |

A `Replace` confirmed the topic's settings before it waited, so it could follow an answered change of the policy to `delete`. In release 0.4 that took an overload, and these waits made it likelier. It now confirms them after its wait.

**Cost.** No compaction in a group during a replacement or a catch-up, and a pass runs at the speed of the slowest member. The replacement now takes 51 s, which is the time of the copy.

**Tests.** `CompactionScenarioTest.passWaitsForMemberThatIsBehind` and `.replacementThatHasWaitedConfirmsThePolicyAgain`, and the cases of `cleaner_catch_up`.
