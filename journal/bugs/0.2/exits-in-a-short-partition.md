# Two exits in a short partition hid a rollback

Found by the control run of a model-made case, on real processes. It is open.

**How it showed.** A block-level snapshot of the idle voter R is taken. L is cut off for 0.3 s, in which H and R acknowledge 100 appends and are killed.
R reboots from the snapshot and elects a leader with L. All 100 appends are lost.

**Cause.** A witness vouches for a node that was idle and [exited together](rolled-back-voters.md#safety-argument) with the silent voter. It accepts a refused connection
within 1.5 s of the last report as proof that it has missed none. The report of the first write was lost in the partition.

**Untried fixes.** The witness could require the orderly end of the connection that carried the reports, which the transport does not tell it.
Without this rule the loss ends too, but a group then waits for a dead voter whenever another exits with it and reboots, as in `old_disks.reboot_with_dead_voter`.

**Test.** The case `block_snapshots.exits_in_short_partition`.
