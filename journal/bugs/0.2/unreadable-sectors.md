# Unreadable sectors

**Found by** a model-made test of the storage core, on a device with one sector that fails reads until it is written. The node exited
at every start if the sector was in the inventory, a manifest, or the first or last block of a segment. A flipped byte there was repaired.

**Cause.** Only the reads of segments treated an I/O error as damage. The repair itself failed too: it writes parts of blocks through the page
cache, and the kernel must read such a block first.

**Fix.** `Blocks.tryRead` turns the errors of a damaged sector into the same result as a wrong checksum.

| Sector | Effect |
| --- | --- |
| A small file or a manifest | It counts as corrupt |
| The WAL | The block counts as zeros. Beyond the end of the log that costs nothing |
| A marker | The file is deleted and counts as missing, because a slot cannot be written without a read |
| The partial block of an open segment | It is written with zeros, which fail verification |
| A block at the boundary of a repair | It is replaced by zeros as a whole, and then repaired |

A failed write of a whole block or a failed fsync still stops the node, as does damage to the file system's own metadata.

**Cost.** A transient read error at a start now has the cost of the damage that it resembles, such as the rebuild of a replica.

**Test.** `BadSectorTest`, on a simulated disk that has such sectors. The node exits in all ten cases without the fix.
On real processes: `restarts.unreadable_segment_tail` and `restarts.unreadable_inventory`.
Both also held at [ten times their load](tenfold-loads.md).
