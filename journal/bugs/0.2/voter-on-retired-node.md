# A restored group continued on a retired node

**Found by** a model-made test on real processes.

**Symptom.** After the backups, a node joined, and a shrink retired the nodes of group 2. After a restore and the recoveries, a `retired` node led that group for good.

**Cause.** The catalog's recovery [keeps the restored group](restore-beside-later-node.md), but takes the retirements from the later topology.
Only an operation replaced the voters of a retired node.

**Fix.** The controller replaces a running voter on a retired node. Until the node has no member, `status` does not show it as `retired`, but as `retiring` or `down`.

**Rejected.** Reinstating the node, which would give new replicas to hardware that its operator may switch off.

**Cost and limit.** One more copy of the group's data. If no other node can take the replica, the node stays `retiring`.

**Test.** `restores.shrink_with_retirement` failed before.
