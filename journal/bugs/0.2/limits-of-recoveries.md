# What a recovery or a restore cannot know

Model-made reviews and tests found these faults. All are open.

Each row names two histories in which every running process and surviving file is the same. What is right in one breaks a promise in the other,
so no change of the servers fixes both.

| Fault | First history | Second history | Case |
| --- | --- | --- | --- |
| The survivor's uncommitted append is served at the offset of a lost one | The lost voters acknowledged that entry, so it must stay at its offset | They replaced it. [A report of their leader](superseded-entries.md) tells the two apart, but only while a process remembers it | `recoveries.uncommitted_append_after_catalog_restart` |
| A restore with empty state directories reuses offsets | A stopped cluster's data directories move to new machines, and it must continue by itself | The old cluster ran again after the same copy. Only its state directories, which are gone, recorded that | `restores.offsets_after_restore_on_new_machines` |
| A cut-off majority acknowledges the offsets of its recovered group | The catalog and the third voter are down, and the majority must keep serving for any length of time | They are running, and have recovered the group. No message reaches the majority in either, and a lease would end the first | `recoveries.unreachable_majority` |
| A copy with the original's `--join` joins it | The node has moved, and its old process is stopped | It is a copy, and the original node is stopped. A running one makes the cluster refuse it | |
| `init` on disjoint seed lists founds two clusters | The operator wants two | The operator wants one. No node of either list has an address of the other | |

The second row could be traded: a cluster without any state directory could wait for `group recover`. Every move of a whole cluster would then
shrink each group to one voter, and the offsets would still be reused after `partition resume`. Beside a running catalog, the leaders' reports could expose
every restore of one group. Only one [behind a known term](appends-to-rolled-back-group.md) is stopped so far.

A group that never had a leader needs `group recover` after a recovery of the catalog, because the lost entries can have moved partitions to it.

## Seed 7002859 of release 0.2

The recovered group gains its second voter after 14 s. The third learner then copies for 109 s in 20 rounds, while the workload keeps
moving partitions to the group: the missing bytes rise to 3 MB again, and five rounds stall. The workload then retires the learner's node, and
116 s later replaces that of the next learner. Each time the copy begins again, with 24 MB and then 36 MB, and the run times out.
So the log shows a catch-up that does not converge under moves, and no stalled step of the recovery.
`RecoveredGroupGrowthTest` repeats that: moves that add history faster than the copy rate keep the group at two voters, and without them it has three.
Once they end, it regains the third, also after the retirement of its learner.
