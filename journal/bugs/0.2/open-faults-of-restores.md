# Open faults of rollbacks, restores and recoveries

Model-made reviews found these by reading the code. Model-made cases now show each on real processes.

| Case | Result | Cause |
| --- | --- | --- |
| `rollbacks.reissued_operation_id` | A new operation has the ID of a lost one | Only a [merge](lost-retention-and-users.md) skips the lost IDs |
| `rollbacks.partition_without_topic` | No topic has the 100 records | Only the file `topology` names a partition's topic |
| `rollbacks.two_owners_in_isolation` | Two groups acknowledge offset 1 | No node that the source reaches [knows of its seal](source-without-its-seal.md) |
| `rollbacks.divergence_before_recorded_commit` | 100 acknowledged records are overwritten without a report | Without a [recorded commit](../../decisions/diverged-replicas.md#detection), they look like an uncommitted suffix |
| `recovery_outages.restored_group_after_catalog_election` | A consumer reads nothing. In one of two runs, the group acknowledged 100 appends | The routes keep the lost term, which the catalog's [new leader does not know](group-restored-beside-running-catalog.md) |
| `recovery_outages.group_without_first_leader` | The recovery awaits the group although all its nodes run | A group from the topology has placeholders for members, so it gets no replicas |
| `recovery_outages.new_group_on_restored_node` | Two running voters elect no leader | The restored node [cannot tell the group](rolled-back-voters.md#tests) from one that its backup lacks |
| `recovery_outages.single_copy_of_salvaged_history` | None of 4,001 records is read once the holder is lost | The recovery ends before the other voters have copied them |
| `retained_state.backup_*` | The restored node stays full | Its segments [can be the last copies](retained-segments-of-former-partitions.md) |
| `retained_state.memory_of_deleted_partitions` | 200,000 deleted partitions keep 25.6 MB on a restarted node with all replicas | Their [rows, fences and routes](../../decisions/topic-deletion.md) stay |

Two claims were too wide. A group that never had a leader does not delay the recovery if the catalog's survivor has its creation. A replica that is killed
directly after an append still reports the divergence if the lost entries include an election.

## Fixes that were not built

These were compared on paper only.

| Fault | Option | Objection |
| --- | --- | --- |
| Operation IDs | A new leader of the catalog accepts no operation until each group has reported | After an ordinary election, one group without a majority would prevent every move and `node replace` |
| A restored group after an election | The catalog commits the term of each leader | A new command, and one entry per election |
