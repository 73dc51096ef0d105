# A lost marker and a flipped bit set all replicas of a node aside

**Found by** a model-made test of the core, on real processes. It is open.

**Symptom.** Two of three nodes lacked `wal-marker`, and each had a flipped bit in another segment. Both logged lost writes, and their groups had no leader.
Nothing is deleted: the replicas are set aside, and `group recover` continues from the most recent one.

**Cause.** Without a marker, a directory can be the [backup of a running node](backups-of-running-nodes.md), whose segments can end before what its manifests name.
Only a recovery can store such a gap. The scan for it stops at the first invalid batch, so it takes damage for a missing end.

**Options,** compared on paper.

- Skip the scan if the volatile marker matches. That needs the end of the WAL, and opening the WAL writes the marker, so a crash in between would skip the scan for a backup too.
- Skip it if `replicas/runs` is no copy. `rsync` leaves that file alone if the node has had one run since the backup.
- Compare sizes. Direct writes pad a file with zeros, and a batch can end with zeros.

Each would let some incomplete backup serve with reads that stall for good, to spare a recovery after four simultaneous faults.

**Test.** `lost_markers.lost_marker_and_flipped_bit`, an expected failure.
