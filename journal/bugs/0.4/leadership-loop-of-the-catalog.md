# Each new controller returned the leadership to an outgoing voter

**Symptom.** `leadership_loops.replacement_beside_degraded_nodes` counted 116 elections on a saturated machine. Five further runs included 4, 8, 32 and 46. In the last of those, 43 of the cluster's 48 elections were the catalog's.

**Cause.** The [earlier fix](../0.2/leadership-loop-in-replacement.md) keeps the leadership from a voter whose successor has reported a complete copy. But the resignation of the catalog's leader
starts a new controller, which has no reports. If the outgoing voter reported before its successor, the controller returned all leaderships to it within 0.25 s, and it resigned again.

**Fix.** A successor that has not reported, and is not down yet, counts as complete. Waiting for the reports of all nodes was not built, because one dead node would then delay every evacuation.

**Wrong guess.** The first scenario delayed each report of the successor, and passed without the fix. Probably a report that was already under way reached the new leader at once. It now drops them for 600 ms after each election.

**Test.** `MaintenanceScenarioTest.outgoingVoterDoesNotGetLeadershipBackBeforeItsSuccessorReports`. Without the fix, the replacement did not end within 60 s in four of four seeds.
