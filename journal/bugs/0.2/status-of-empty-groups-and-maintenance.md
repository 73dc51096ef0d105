# The status missed a leader and an outage

Found by a model-made test of the reports on real processes.

| Symptom | Cause | Fix, from format version 3 on | Case in `reports` |
| --- | --- | --- | --- |
| Without the catalog, `no_leader` for a group without partitions | Leaders came from routes | `StaleStatus` asks the nodes what they lead | `empty_group_without_catalog` |
| A node that is down in maintenance counts as running | A node has one state | The field `running`, which the page and the metric use | `down_node_in_maintenance` |

**Cost.** `FlotillaNodeDown` also fires for a node that is down in maintenance for over 2 minutes.
