# What a recovery or a restore cannot know

Model-made reviews and tests found these faults. All are open.

| Fault | Why it stays | Case |
| --- | --- | --- |
| The survivor's uncommitted append is served at the offset of a lost one | Its disk is the same whether the lost voters acknowledged that entry or replaced it. Dropping or moving it would lose an acknowledged append in the first history | `recoveries.uncommitted_append_at_lost_offset` |
| A restore with empty state directories reuses offsets | The directories are the same as after a move of the stopped cluster to new machines, which has to continue by itself | `restores.offsets_after_restore_on_new_machines` |
| A group that is restored behind a term that the catalog knows gets no clients | Raising its term would make it reachable. But that term proves a rollback, and the group would reuse offsets without an accepted loss. This was not built | `restores.group_beside_running_catalog` |

## Seed 7002859 of release 0.2

The recovered group gains its second voter after 14 s. The third learner then copies for 109 s in 20 rounds, while the workload keeps
moving partitions to the group: the missing bytes rise to 3 MB again, and five rounds stall. The workload then retires the learner's node, and
116 s later replaces that of the next learner. Each time the copy begins again, with 24 MB and then 36 MB, and the run times out.
So the log shows a catch-up that does not converge under moves, and no stalled step of the recovery. It has no directed test.

## Untried fixes

- A catalog that merges a lost topology could skip operation IDs, as it skips replica IDs.
- A count of the changes of users and retention in the topology would expose their loss, as the next partition ID does.
