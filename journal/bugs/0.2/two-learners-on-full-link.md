# Two learners on a full link do not catch up

**Found by** a model-made test of the [suspension of learners](replacement-on-full-link.md), on real processes. It is open.

**Symptom.** Appends took 75% of a link of 100 Mbit/s. A voter died during the replacement of another, and the repair added a second learner. After 90 s both were
still copying. No append was lost. At half the rate both finished. At 75% of 50 Mbit/s, two of three other operations were unfinished after 90 s, on a loaded machine.

**Cause,** by reading. One voter and two learners need 112% of the link. `StreamSuspender` suspends all learners together, and no voter while one is dead.

**Not tried.** Feeding only the learner that replaces the dead voter. The other would keep copying segments over the same link, so its catch-up has to pause too.

**Test.** `suspended_learners.voter_dies_during_replacement`, an expected failure.
