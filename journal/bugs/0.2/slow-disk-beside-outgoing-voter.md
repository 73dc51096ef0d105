# One slow disk delayed all appends during a replacement

**Found by** a model-made test of [the fix for a full link](replacement-on-full-link.md), on real processes. That fix had caused it.

**Symptom.** One follower's fsyncs took 400 ms. The other was being replaced, and paused once for 0.6 s. The median append then took 680 ms instead of 3 ms, on an idle link.

**Cause.** The pause made the quorum lag, which allows a suspension of the outgoing voter for 30 s. The remaining voters had to lag by no more than 1 s, which the slow one did.

**Fix.** A lag above 300 ms is tolerated for 3 s at a time. On a full link it has drained by then.

**Failed attempt.** Beginning a suspension only at a lag of at most 300 ms. At 82% of the link, two of four replacements then did not finish in 60 s. With the fix, all six finished in 22 to 27 s.

**Cost.** At 75% of the link beside fsyncs of 100 ms, three of five replacements did not finish in 70 s, against one of three before.
A voter whose lag keeps returning below 300 ms still sets the latency during a suspension.

**Test.** The case `suspended_learners.slow_disk_beside_outgoing_voter`.

In release 0.4, [relays](../../decisions/relayed-learners.md) have replaced the suspension of the outgoing voter.
