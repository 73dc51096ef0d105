# Segments are named by partition and base offset, and shared by a node's replicas

**Problem.** A partition's history can be on a node for several reasons at once: a replica owns it, a replica holds a
sealed copy, another replica on the same node is copying it for a move, or a replaced replica left it behind. The
starting design gave each copy its own files, named by the acquiring epoch, and used hard links to share them.

**Options.**

1. Files per replica and epoch, with hard links. Deletion is local to a replica, but every reuse (move back, move
   within a node, rebuild after a lost WAL) needs its own linking logic, and the simulated disk needs inodes.
2. One store per node, keyed by (partition ID, base offset), with deletion by reference.

**Choice: 2.** It rests on one observation: a segment is created only by the first append at its base offset, offsets
are never reused, and the roll size is in the log entry. So the key names one append-only byte string in the whole
cluster, and two writers can never disagree. Writes are positional and skip what is already there. All three reuse
cases then need no code. The epoch still names a *copy* in the replicated state (`MoveLedger`), which is what makes a
late release harmless; only the files have lost it. No timing was involved in this choice.

**What it costs.** Deletion becomes a mark and sweep, and three cases had to be excluded from it:

- After a restart, the state in the manifest is older than the log. Replaying a release can drop a segment that a later
  `Activate` needs again, and for which this voter has already reported "fsynced". If all voters restart together, the
  last copy goes. So a replica keeps all segments of the partitions that it owns or that its recovered log activates
  until it has applied that log, and a voter reports progress only once the entries behind the report are in its durable WAL.
- A replica that is catching up has segments that no state names yet. It keeps those of the leader's latest capture; a
  learner that restarts keeps all unreferenced ones until its next capture.
- After lost writes the node has no replicas, so everything is unreferenced. Those segments are
  [retained until it is rebuilt](lost-writes-and-full-disks.md).

The first version stopped the whole sweep in the first two cases, so one catch-up or one group without a quorum
postponed deletion for all groups of the node. Forced recovery with data loss would reuse offsets,
and will have to start a new base offset or change the key.
