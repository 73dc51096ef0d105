# A slow learner was promoted after one report

On a saturated machine, `learners.slow_learner_beside_slow_voter` failed: a learner with fsyncs of 100 ms was refused for 12 s and then promoted, and the median append took 153 ms.
The controller compared the latest reports, of half a second each, and asked again every round. So one report in which the outgoing voter was slow too, or behind, ended the refusal for good.
The log does not show which of the two happened. One second of slow writes on the outgoing voter reproduces it in the simulator, in 4 of 4 runs.

The refusal now ends only after 3 s without its reason, or when the outgoing voter does not answer. That delays a learner whose disk has recovered by 3 s.
Not chosen: to require that the learner is `degraded`, which compares it with the voters of its groups, of which a learner has none.

In the same run, `stalled_consumers.staggered_restart` failed because the test's Sarama program exited when it replaced its consumer while no node served. It now retries that, but only in the two cases
that stop all nodes: a model that reviewed the change found that a retry everywhere would hide a Metadata outage in six others.
