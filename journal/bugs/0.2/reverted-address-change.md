# A reverted change of the peer address made a node count as rebooted

**Found by** a model-made test of the [marker per address](copy-on-same-machine.md), on real processes. Release 0.2 did not have the bug.

**Symptom.** One voter was dead. Another started once at a new port, could not join, and was started at its former port again. It waited for the dead voter without a timeout.

**Cause.** The start at the new port added a run to the history, but wrote only the marker of that port. The directory stores an address only when it joins, so
the next start did not read that marker, and no witness had heard the run.

**Fix.** A start at a new address also writes a marker whose key is the stored address, and supersedes it when it joins. A directory that matches it has lost
nothing that a peer relies on. It still counts as restored if another marker is ahead of it.

**Rejected.** Accepting any marker that precedes the last run, because the later runs can have joined on another machine. Writing to the former address's marker,
because the node can be a copy whose original still uses it.

**Cost.** One more file of 4 KiB in `/dev/shm` per address.

**Test.** `old_disks.reverted_change_of_port` failed before.
