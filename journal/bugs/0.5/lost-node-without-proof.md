# A recovery took a running node for stopped (partly open)

**Found by** a model-made reading of `LostNodeCheck`.

**Symptom.** `group recover` went ahead beside a cut-off majority that still acknowledged appends, if the command reached only its Kafka ports, if those nodes refused its status request, or if they were in maintenance.

**Cause.** Each failure of the probe counted as a stopped node, and only nodes in the state `down` were asked.

**Fix.** Whatever answers counts as the node, unless it names another cluster ID, or its status shows that it is another node. Without an answer on the admin port, the command opens a connection to the Kafka port. A node keeps
that open, with or without TLS, and a proxy whose node is gone closes it.

| Option | Why not |
| --- | --- |
| Take a node for foreign if it knows the survivor under another address, or not at all | The rule of 0.4, which the first fix kept. A model-made test lost 100 appends with a survivor that had joined or moved after the failure |
| Ask the Kafka port for the cluster ID | It needs credentials, and their refusal must count as an answer anyway |
| Let the serving node probe the Kafka ports too | It has no credentials to recognize another cluster's node, so it would refuse recoveries that the command rightly permits |
| A lease for a group that has lost both the catalog and a voter | It would end the rest, but stops a majority during an outage of the catalog, which the guarantees exclude |

**The HTTP API** made no check, because its node is cut off from the majority. That holds only for the peer port. With only that port blocked, a model-made case lost 100 appends. The serving node now asks the admin port of each silent lost node
for its cluster ID, for up to 2 s each (`LostVoterProbe`).

**What stays open.** A majority that neither reaches. No fix is possible. In one run the catalog and the third voter are down, and the majority must serve for any length of time. In another they run behind a partition. The majority
receives the same messages in both, so it serves in both. The other side receives the same messages as if the majority were destroyed, when the recovery must succeed. A lease gives up the first promise.

**Cost.** Up to 7 s more per lost node whose Kafka port drops packets. Another program on that port, or an empty node that has not joined, or another cluster's node of 0.4, must be stopped first.

**Tests.** `LostNodeCheckTest`, `cut_off_groups`, `recoveries.*_beside_cut_off_majority` and `recoveries.majority_behind_blocked_admin_ports`.
