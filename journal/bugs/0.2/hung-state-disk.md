# A hung state disk let the WAL grow

Found by a model-made test of storage, on real processes.

**How it showed.** While each fsync of `wal-marker` hung, the WAL kept every append, and `status` showed no problem.

**Cause.** One thread synced that marker on the state disk, and recycled and deleted the WAL's files on the data disk.

**Fix.** The marker has its own thread. While its sync hangs, the mapped and the volatile marker still follow every write, and after a power loss
the synced one is only a lower bound anyway. A sync that has taken 10 s is reported to the catalog, and `status --problems` shows `node_stalled`.

**Cost.** One more thread, and one more field in format version 3.

**Tests.** `reports.hung_state_disk`, `HungStateDiskTest` and `WalTest#reusesFilesWhileSyncOfMarkerHangs`.
