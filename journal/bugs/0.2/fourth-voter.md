# A recovered group gained a fourth voter

**Found by** seed 9415111 on 7847dc4.

**Symptom.** The node of a recovered group's last learner was replaced, and the group had four voters from then on.

**Cause.** The catalog abandoned the addition, and began another at once. The first learner's promotion was already on its way, and both were promoted.
Replacements wait until an abandoned learner is removed, but additions did not.

**Fix.** Additions wait too. That costs one change of the configuration.

**Test.** `RecoveredGroupGrowthTest.gainsNoFourthVoterIfAbandonedLearnerIsPromoted`.
