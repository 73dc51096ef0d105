# A hung state disk let the WAL grow

Found by a model-made test of storage, on real processes.

**How it showed.** While each fsync of `wal-marker` hung, the WAL kept every append, and `status` showed no problem.

**Cause.** One thread synced that marker on the state disk, and recycled and deleted the WAL's files on the data disk.

**Fix.** The marker has its own thread. While its sync hangs, the mapped and the volatile marker still follow every write, and after a power loss
the synced one is only a lower bound anyway. The hang itself is not reported.

**Cost.** One more thread.

**Tests.** `reports.hung_state_disk`, and `WalTest#reusesFilesWhileSyncOfMarkerHangs`.
