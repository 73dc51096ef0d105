# A recovery moved appends whose commit another replica knew

**Found by** `recovery_outages.restored_group_after_catalog_election`, in one run on a saturated machine: "changed or displaced record at 1:1000000000000".
A model-made variant without the case's four elections reproduced it in 1 of 4 runs. All 100 acknowledged records were there once, in order, from offset 10^12.

**Two guesses, both wrong.** That the checker predated the gap of a recovery: it allows gaps, and compares only the offsets of acknowledged records.
That a record was changed: only its offset was.

**Cause.** The three voters were stopped right after the acknowledgment. A follower learns of a commit later than the client, and records it within two further
maintenance intervals. Of equal logs the recovery takes that on the lowest node, which was such a follower. The other evidence, the last leader's report, is in the
memory of the catalog's leader, which this case restarts. So the survivor moved the batch [above the gap](../../decisions/offsets-after-recovery.md#the-survivors-last-entries),
as documented, although the former leader was running and had the commit on its disk. Consumers would have received those records twice.

| Option | Result |
| --- | --- |
| Let the checker accept the move | The product had the evidence, so the check is right |
| Record the commit index in a graceful stop | Not built. The follower can stop before it has heard of the commit |
| Of equal logs, take the one with the highest commit index | Not built. A longer log can have a lower commit index |
| The survivor asks the other replicas for their last committed entry | Chosen. It counts only if the survivor's log has that entry, with its term and leadership ID |

The answer travels in the call that already looks for released history, so a recovery takes no longer.
`ResumeOffsetScenarioTest.keepsOffsetOfAppendThatOnlyAnotherReplicaKnowsToBeCommitted` got offset 10^12 instead of 42 without it.
