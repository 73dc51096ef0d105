# The export of a diverged replica deleted an open segment of another manifest

**Found by** seed 9401702 on 7847dc4.

**Symptom.** After a power loss, a node with an intact disk lacked a segment, and needed a repair from a peer.

**Cause.** The node had replicas of a move's source and destination. The source had released the segment, but its durable manifest still named
it as open. The export kept only the segments that the other replicas named in memory.

**Fix.** It also keeps the open segments of their manifests. The next checkpoint frees them. There is no other cost.

**Test.** `SharedSegmentExportTest` failed with one of its two seeds; in the other, a checkpoint precedes the export.
