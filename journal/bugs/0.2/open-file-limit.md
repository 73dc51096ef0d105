# The open-file limit

**Found by** two model-made tests, of the storage core and of earlier reports. With a limit of 4,096, 2,100 idle clients and 2,500 or more
partitions, all three nodes exited at their first checkpoint with `Too many open files`. At 1,024 it took no clients.

**Cause.** Clients could take three quarters of the limit, and the segment writer kept 2,048 files open whatever the limit was. A failed
`open` was fatal.

**Fix.** `OpenFileLimits` divides the limit: 5/8 for clients, 1/16 for segments, and 1/32 each for admin connections and the handshakes of peers.
A larger `--max-connections` is lowered with a warning; refusing it would keep a node from starting after the upgrade. The remaining quarter does not
bound the connections of a large cluster, so an `open` that finds no descriptor now waits for one and logs the limit.

**Cost.** Below a limit of 32,768 the writer reopens segments more often. Clients get 5/8 instead of 3/4 of the limit.

**Test.** `DescriptorsTest`; four of its five cases fail with the fixed number of segment files and without the wait.
On real processes: `restarts.open_file_limit`.
