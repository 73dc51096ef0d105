# A replacement stopped a group whose leader's link was 75% full

**Found by** a model-made test under load, with links of 100 Mbit/s.

**Symptom.** After the paced copy of the segments, appends took up to 25 s and the replacement never ended. `blocked_reason` blamed the learner.

**Cause.** The learner's copy of the log raised the leader's traffic by half, to 112% of the link, and got the same share as a voter's.

**Fix.** `StreamSuspender` sends learners no entries while the quorum lags by more than 300 ms. No promotion is possible then anyway, so
this needs no threshold of its own. That alone protects the appends, but leaves the learner a quarter of the link where it needs 37%. So for
the next 30 s the outgoing voter gets no entries, while the controller keeps requesting the replacement, the learner follows the log, and all other
voters lag by at most 1 s and form a quorum. The next attempt can begin 30 s later.

**First version.** It resumed the outgoing voter as soon as another lagged by 300 ms. That voter's backlog then filled the link, so the lag returned
in a cycle. We blamed the occasional failure on a loaded machine. At 82% of the link and on idle CPUs, that version finished none of four replacements
within 45 s, and the present one all four in 22 to 36 s.

**Not built.** Sending the learner only committed entries: it would still take a third of the link. Feeding it from a follower needs a new protocol.

**Cost.** On such a link, appends take 300 ms or more until the suspension begins. During it, new entries are on a majority and the learner, but not on the outgoing
voter, so after another voter's failure that one must catch up before the group commits again. A [slow remaining voter](slow-disk-beside-outgoing-voter.md)
can delay appends during it.

**Still open.** In a model-made test, a replacement did not finish within 70 s at 92% of the link, nor at 75% while the remaining follower's fsyncs took 250 ms. By the code,
that follower then never keeps up, so the learner gets no bandwidth. `outgoing_voters` has both as expected failures, and a variant with 100 ms that fails in some runs.

**Tests.** `FullLinkTest`, and the case `overload.replacement_on_busy_link`.

In release 0.4, [relays](../../decisions/relayed-learners.md) have replaced the suspension of the outgoing voter.
