# A scrub that read the page cache

**Found by** a model-made test of the storage core, which inverted a byte on the device after a first read. `node scrub` reported
0 damaged segments.

**Cause.** A scan evicted the node's own buffers, but then read through the kernel's page cache.

**Fix.** The eviction also drops the file's cached pages (`POSIX_FADV_DONTNEED`). That covers the requested scrub, the background
scrubber and the verification of reused segments. A scan also repeats a read that the store refuses as overloaded, which it had counted as damage.

**Cost.** Readers of a segment that is being scanned read it from the disk once more.

**Test.** `BadSectorTest.scrubberVerifiesTheDeviceAndNotThePageCache` leaves the damage unrepaired without the fix.
On real processes: `reports.scrub_of_cached_segment`.
