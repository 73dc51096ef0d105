# The simulated disk's fault model

## Problem
A disk model that is too kind hides bugs. One that produces states no real disk can reach makes
correct recovery code fail.

## Options
- **Replay a random subset of the unsynced writes.** Rejected without building it: it can keep a
  later write to a sector and drop an earlier one to the same sector, which a page cache cannot do.
- **An undo log of sectors.** Each sector goes back to its contents of some moment since the last
  sync. The log needs no second copy of the file, and an append stores at most one old sector.

## Choice
The undo log. Each power loss draws one keep probability per file, which is 0 or 1 half of the time,
because independent draws would almost never keep or drop everything. Directory changes are ordered
per path only. That is weaker than ext4's journal and matches what the `Disk` interface promises.

An I/O task is atomic in simulated time. A power loss between two of its file operations is reached
by arming the disk at the n-th operation, not by the scheduler.
