# A node without a backup made a restore delete the restored topic

Found by a model-made test of the operator's tools, on real processes.

**Symptom.** A node joined after the backups, and a topic was then deleted by mistake. After a restore of the other nodes, `group recover catalog`
deleted the topic again, with its 500 records. A later retention limit applied in the same way, and a later shrink deleted a restored group with its records.

**Cause.** The recovery adopts the newest topology of any node, and deleted the topics and groups that this lacked.

**Fix.** If the catalog's survivor takes no part in elections, as a backup does not, the topology deletes no topic or group, and lowers no retention limit.
A restored topic whose name was reused becomes `NAME.lost-N`.

**Cost and limits.** A deleted topic returns if such a survivor has missed the deletion, also after a mere reboot. So does a deleted group,
which then needs `group recover`. Users and nodes
still come from the topology, and a later replica on that node is still the most up-to-date one. So the manual has such nodes start empty.

**A second path.** A model-made test of that fix restored the nodes with empty state directories, and those of one group 20 s late. The catalog
merged the later topology, and counted the group as deleted because no node had reported a replica of it. Its 200 records were deleted. Now
all its voters must have reported. A deleted group whose nodes are off therefore returns, and needs `group recover`.

**Tests.** The five tests of `RestoreBesideLaterNodeTest` failed before the fix. The cases are `restores.restore_beside_later_node` and `.shrink_known_to_later_node`.
