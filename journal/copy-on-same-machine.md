# A restore test on a node's machine made its disk count as restored

**Found by** a model-made test of the operator's tools, on real processes.

**Symptom.** An isolated copy ran beside the original at other addresses. A voter of the original died and another was restarted. It logged `UNKNOWN_AGE`, and the
groups stayed down with two intact voters.

**Cause.** The [volatile marker](rolled-back-voters.md) was named by the directory ID, which a copy shares, so both processes wrote one file.

**Fix.** The name includes the peer address. A directory at a new address also reads the marker of its former one, and counts as restored if either is ahead of it.

**Rejected.** The copy ID as the name: a node learns that it is a copy only after it has written the marker.

**Cost.** A node that returns to an earlier address of the same machine is treated like one that returns from another machine.

**Test.** `foreign_clusters.restore_test_on_same_machines`.
