# A checkpoint that needs the space which it would free

Found by a model-made reading of the code, and reproduced in the simulator.

**How it showed.** A node whose checkpoint exceeded its free space deleted no expired segment.

**Cause.** A segment stayed until a manifest without it was durable, and its file until an inventory without it was.

**Fix.** Below half the reserve, a replica that has applied its whole log gives up the closed segments that only its manifests name, as a
lagging one already did. Their files are removed before the inventory is written. A start drops the entry of a missing file without rewriting the inventory.

**Not covered.** An expiration still needs a quorum that can write its WAL, and the catalog, which confirms the limit. Another program can take the
space that the reserve releases.

**Cost.** Until the next checkpoint a manifest names missing segments, so a backup from that time is rebuilt after its restore.

**Tests.** In `DiskSpaceTest`, `deletesExpiredSegmentsWhileCheckpointExceedsReserve` and `deletesExpiredSegmentsWhileNoManifestCanBeWritten`.
