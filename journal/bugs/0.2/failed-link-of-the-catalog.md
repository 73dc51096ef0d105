# One failed link of the catalog's leader blocked repairs, growth and retention

Found by a model-made test of [forwarded calls](operations-across-a-failed-link.md) on real processes.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A repair or a resize waited for good for a replica on the node at the other end | Forwarded reports kept that node up, so it was chosen, but the controller called it directly | After a call without a response, the controller also calls through another member of the catalog |
| With one direction failed, retention stopped, and `status` suggested a recovery of the catalog | The leader's heartbeats still arrived, so no call was forwarded | Only responses count as contact |

**Not covered.** The surveys of a recovery still call each node directly, and take that node for a silent one. After an election of the catalog it is down until the link returns.

**Cost.** The first call to such a node fails after its timeout. Calls to a leader that has answered nothing for 600 ms are sent twice.

**Tests.** `CatalogLinkTest`, `GroupClientTest.memberForwardsCallToLeaderWhoseOwnFramesArrive`, and the cases `catalog_links`.
