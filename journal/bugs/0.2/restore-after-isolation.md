# A backup voted after its node had been isolated at another address

**Found by** a model-made review of the [marker per address](copy-on-same-machine.md), and then shown on real processes.

**Symptom.** A node got another port and isolated itself by mistake. It rejoined after the documented repair, and acknowledged 100 appends. Its backup was then
restored at the former port without a reboot, while the other holder was down, and all 100 were lost. Appends were also lost if it rejoined at a third port, and if all
nodes had moved at once and the backup joined them at a third port.

**Cause.** A node that isolates itself can be a copy, so it leaves the marker of its former address alone. It then forgets that address, and the marker still
matches the backup.

**Fix.** A `JoinMarker` in `/dev/shm` has the latest start in which the directory joined one cluster. Its name has the directory ID and the copy ID, but no address.
A node reads it when it joins, before any message of a replica, and handles a start that its history lacks as a rollback.

**Rejected.** Storing the former address until the node rejoins. That needs another durable file, and nodes that have all moved never rejoin.

**Cost.** One more file of 4 KiB per directory and cluster. Clusters that were isolated before format version 3 have no copy ID, so if two of them run copies of
one directory on one machine, a restarted copy can count as restored.

**Tests.** `restore_after_mistaken_isolation`, `restore_after_isolation_and_second_move` and `restore_after_move_of_all_nodes` in `old_disks`. Each failed before.
