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
| Probe from the node that serves the HTTP request | That node is cut off from the majority by definition |
| A lease for a group that has lost both the catalog and a voter | It would end the rest, but stops a majority during an outage of the catalog, which the guarantees exclude |

**What stays open.** A majority that the command cannot reach at all, and a recovery through the HTTP API ([the earlier entry](../0.2/cut-off-majority.md)).

**Cost.** Up to 7 s more per lost node whose Kafka port drops packets. Another program on that port, or an empty node that has not joined, or another cluster's node of 0.4, must be stopped first.

**Tests.** `LostNodeCheckTest`, `cut_off_groups` and `recoveries.majority_behind_blocked_admin_ports`.
