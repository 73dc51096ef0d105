# Two misleading reports about a group without a leader

Found by model-made tests of the reports.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `status` suggested a recovery, which loses records, while the quorum only waited for a voter's catch-up | The advice depended only on which nodes were down | It shows the bytes that running voters have yet to copy, and suggests waiting while they fall | `CatchUpScenarioTest.statusSuggestsNoRecoveryWhileQuorumWaitsForCatchUp` |
| The status page showed a p99 of 4 ms while clients waited 19 s | Only leaders measure appends | The figure is `unknown` while a partition has no leader, and the chart is named for committed appends | The case `reports.latency_beside_lost_group` |

**Not covered.** Without a quorum of the catalog, `status` does not know the remaining bytes.
