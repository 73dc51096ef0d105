# Nodes applied a retention limit that the catalog had lost

**Found by** a model-made test of [suspected losses](suspected-losses.md), on real processes.

**Symptom.** The catalog was restored to before a size limit, and changed the topic again before it reached the other nodes. It then reported an unlimited size
and a healthy cluster, but the owning group deleted 672 of the 700 records that were appended afterwards.

**Cause.** The last change of topics had the same log index in both histories, and that index is the version of the topics. `TopologyStore` fetches no topics whose version
it has. The hash in `TopologySummary` covers only topic IDs and partition counts, so the catalog started no merge. `RetentionDriver` confirms only the version.

**Fix and cost.** The [version vector of changes](isolated-change-hid-lost-one.md) detects this loss too.

**Test.** `rollbacks.lost_retention_with_equal_version` arranges the equal indexes, and failed before the fix.
