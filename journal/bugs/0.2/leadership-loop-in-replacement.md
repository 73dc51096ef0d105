# A replacement caused 20 elections per second

**Found by** a model-made test of the core, on real processes.

**Symptom.** Replacing a node beside one in maintenance caused 812 elections in 35 s. Beside two degraded nodes, the replacement did not end.

**Cause.** The outgoing leader resigns when its successor has its copy, and can pick a voter that should not lead. `LeaderEvacuator` moved the
leadership straight back, but a promotion needs one leader for a second.

**Fix.** The evacuator skips a voter whose successor has nothing left to copy. During the copy that voter can still take over, or a maintenance could wait for hours.

**Cost.** If no other voter can lead, a degraded node or one in maintenance leads until the promotion.

**Tests.** `MaintenanceScenarioTest.outgoingVoterDoesNotGetLeadershipBackFromDegradedNodes`, and the cases of `leadership_loops`.
