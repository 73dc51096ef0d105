# Four wrong reports around recoveries

| Report | Fix | Not chosen | Test |
| --- | --- | --- | --- |
| `status` was healthy while a recovered group had one or two voters, so a script could stop the only copy | A group with the problem `missing_voter` is unhealthy while it is below the replication factor | Every `missing_voter`: a cluster that grows to 30 hosts would be unhealthy until its catalog has five voters | `RecoveredGroupGrowthTest.isUnhealthyUntilLastVoterIsAdded` |
| The dry run counted [released history](released-history-on-an-outdated-replica.md) as lost | If it finds a loss, it asks the survivor of each leaderless source to run the recovery's own search, among the nodes that have just answered | Counting the offsets of all outdated replicas: they include unapplied and diverged entries, which the recovery does not take, so it would understate a loss | `LostOffsetsScenarioTest.keepsReleasedHistoryThatOnlyOlderBackupOfSourceHas` |
| A catalog that had stopped after a rollback was a plain `no_leader` | The disk survey of a leaderless group also lists closed replicas. If they prevent a quorum, the problem names the cause and the dry run | A new problem kind, which would need format version 4 | `CatalogRollbackScenarioTest.problemNamesRollbackAndRecovery` |
| A node of 0.3 answered a new parameter with its parser's "Unrecognized property" | The command line recognizes an unknown parameter, value, request type or endpoint, and names the upgrade | Asking for the node's release first: one more request for every command, and a list of what each release knows | `pending_upgrades.new_requests_at_node_of_previous_release` |

## `RecoveryTranslation` stays

A design review proposed to delete it, because `Recovery.Step` and `RecoveryStep` look alike. It was read, and no removal was built.

- One is a message from the controller, and the other a log entry. Both encodings are released and differ, and the golden files pin both. A common type would be a third encoding beside them.
- The leader adds what the controller cannot know: it omits partitions that were deleted since the request, and takes leader epochs from its routes. That code would only move.
- Half of the class describes a group's state to the controller, which has no such state. The catalog's modules do not depend on that of the partitions.
