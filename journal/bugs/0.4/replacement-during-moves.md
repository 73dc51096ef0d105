# Moves kept a learner from catching up

**Symptom.** A learner that copied 1 MB/s was never promoted while moves added 2 MB/s to its group.

**Cause.** The voters adopt moved history as soon as they have it, and a learner needs all adopted history before its promotion. So each round of its catch-up was longer than the last.

| Option | Verdict |
| --- | --- |
| Promote without the adopted history | Two voters would hold it, after the source has released its three copies. Not built |
| No adoption while a learner makes progress | A learner that never catches up also makes progress in each round, and would block moves for good. Not built |
| The controller starts no move to a group with a learner | The handoffs, which relieve a busy group, would wait for hours. Not built |
| Adopt at most half of what the learner copies | Chosen |

**Fix.** `AdoptionLimiter` counts the decreases of the missing bytes in the learner's responses to the promotion requests, so it needs no new message and works before `upgrade finish`.
A learner that has copied nothing for 5 s limits nothing. A new leader assumes for 2 s that its learners copy: otherwise the transfer that precedes the replacement of a leader would release all waiting adoptions.
History that a recovery has salvaged is exempt, because no other group holds it.

**Cost.** Beside a learner, a move's handoff is as fast as before, but the operation ends later, and the source keeps its copies until then.

**Tests.** `AdoptionLimiterTest`, `PromotionScenarioTest`, and the case `learners.replacement_during_moves`. `RecoveredGroupGrowthTest` had used the bug to keep a learner from its promotion
for 18 s, and now retires its node after 6 s.
