# Segments after lost writes, and full disks

**Problem.** A model-made review found five gaps that the seeded simulation had not, because it loses one disk at a
time and fills none. Each now has a scenario in `LostWritesTest` or `DiskSpaceTest`.

**Old segments were kept for an hour, in memory.** If a majority has lost its writes they are the last copies.

1. A persistent deadline only postpones the loss.
2. No sweep until the node is rebuilt stops retention for the hours of a rebuild.
3. Chosen: list the segments in the registry, and release them when the node has a voter again in each of its groups, or
   has left the group. Both follow a promotion with complete history. The node's topology can be as old as its disk, so
   the catalog must confirm it first.

**A missing manifest looked like a replica that never existed.** The registry records each replica before it first
speaks. The WAL could not do that, because it is released. A manifest beyond the end of the WAL, or before its start, takes
the same path as any other lost write.

**Reused segments were accepted by length.** Downloading them again costs the 600 GB that reuse saves. They are read
locally instead, with a pause as long as each read, and count as missing until then. A damaged one goes through the
ordinary repair.

**A full follower could not apply the deletions that would free it,** because they follow appends that it cannot store.
Storing only the deletions would break the log's order. It asks its leader which segments the group still has, and deletes
its other closed segments. That is safe because the leader's state is committed and later than everything the follower
has reported as durable. If that frees nothing, the controller treats it like a dead node, provided that another has room.

**One replica could stop the sweep for the whole node.** See [segment-identity.md](segment-identity.md).

**An idle node could keep expired files for good.** A checkpoint was due only after new WAL records, but a follower can
apply an entry after the checkpoint that covers its record. This showed as a segment tail that was still buffered 20 s
after the last append. A checkpoint is now also due after newly applied entries.

**Retention asks the catalog before each deletion.** A leader with an old topology would otherwise go on deleting by a
limit that the operator has raised. The price is that nothing expires while the catalog is down.

**On real processes** (three nodes, each on a 400 MiB tmpfs, reserve 64 MiB, 100 KB records as fast as `flotilla append`
sends them): appends failed with the retriable `NOT_ENOUGH_REPLICAS`, all nodes kept running, and the next append
succeeded within a second of deleting a filler file. In a second fill, setting a size limit freed the space. But free
space had fallen to 29 MiB, below half the reserve, because it was measured once a second. It is now measured every
50 ms when little is left. A bit flipped in the leader's closed 54 MB segment was detected by the next read, which
returned the same bytes as before, and the file had its old SHA-256 two seconds later.

**Not covered.** The reserve is a threshold, not allocated space. If another program takes the last byte, the next write
fails and the node stops.
