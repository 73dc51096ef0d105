# kafkajs loses records when a leader is cut off

**Found by** a model-made test that cut a leader off from its peers for 2 s.

**Cause.** A deposed leader reported its proposals as unknown after 250 ms, and
[kafkajs's retry skipped the new leader](kafkajs-loses-records-in-moves.md).

**Fix.** The proposals of clients whose appends are forwarded wait for the whole commit timeout of 5 s. Once an entry of a later
term is applied, an unapplied proposal can no longer be committed, so it is passed to the new leader. The first attempt checked that
only at commands, and timed out because the new leader had written only its empty entry.

**Cost.** In a longer cut, these clients get their error after 5 s instead of 250 ms after the loss of the leadership.

A longer cut ends in [an error that fails the call](kafkajs-retry-after-error.md). So does a forwarded append whose request or response is lost in the
cut. To repeat it safely, the receiver would have to keep its outcomes.

**Tests.** `ForwardingScenarioTest.proposalOfDeposedLeaderIsRepeatedAtItsSuccessor`.
`forwarded_appends.kafkajs_send_to_cut_off_leader` held in four of four runs.
