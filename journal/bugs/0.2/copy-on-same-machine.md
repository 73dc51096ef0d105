# A restore test on a node's machine made its disk count as restored

**Found by** a model-made test of the operator's tools, on real processes.

**Symptom.** An isolated copy ran beside the original at other addresses. A voter of the original died and another was restarted. It logged `UNKNOWN_AGE`, and the
groups stayed down with two intact voters.

**Cause.** The [volatile marker](rolled-back-voters.md) was named by the directory ID, which a copy shares, so both processes wrote one file.

**Fix.** The name includes the peer address. A directory at a new address also reads the marker of its former one, and counts as restored if either is ahead of it.

**Regression.** A model-made test of that fix lost 100 acknowledged appends: a node got another port, and was later restored with its former one, whose marker
still matched the backup. A node that rejoins its own cluster at a new address now supersedes the former marker first.
That missed [a node that was isolated in between](restore-after-isolation.md).

**Rejected.** The copy ID as the name: a node learns that it is a copy only after it has written the marker.

**Cost.** One more file of 4 KiB per address.

**Tests.** `foreign_clusters.restore_test_on_same_machines`, and `restore_after_change_of_port` and `return_to_former_port` in `old_disks`.
