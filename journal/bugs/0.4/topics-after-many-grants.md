# Each new topic encoded all grants twice on every node

**Symptom.** With 48,000 grants, `tenfold_loads.topics_after_many_grants` created 2,146 and 1,441 of its 3,000 topics within 300 s, on a saturated machine. The rate did not fall with the number of topics.

**Cause.** Since [topologies travel as changes](../../decisions/control-plane-deltas.md), each node encodes every version itself: once for its file, and once more for the digest of the access policy.
That thread had about two thirds of the CPU time of a node, in stack samples with C1 only.

**Fix.** An unchanged policy keeps its digest. One run then created 2,810 topics, at a load average of about 110 on 32 CPUs, and beside builds on the same 8 CPUs.
Without those builds, at a load average of about 65, one run created all 3,000 in 213 s.

**Not built.** The file still has the compressed policy in every version. A separate part needs a new format of that file. Encoding only for the file would keep it off the path of a
creation, but a join would then encode on the node thread, or get an older topology.
