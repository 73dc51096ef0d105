# The retirement of a lost zone and a replacement waited for each other

**Found by** a model-made test of release 0.4, on real processes.

**Symptom.** A zone was lost while node 7 replaced node 3 in it. `node retire 3 6 7` waited for the replacement, which waited for node 7. Every group stayed one failure from an outage.

**Cause.** A repair waited for each operation that named one of its nodes. That operation gives up no node during an outage, and only the retirement would have ended the outage.

**Fix.** The retirement of nodes that are all down waits for nothing. Two plans may retire one node, and a replacement whose successor is retired takes another. An exception
only for started operations was rejected: a queued one that names a lost node cannot run either.

**Cost.** A queued `node replace` whose successor is retired meanwhile fails with that reason.

**Tests.** `OperationOrderTest.retirementOfDownNodesStartsBesideOperationThatNamesThem` and `zone_outages.retirement_beside_replacement`.
