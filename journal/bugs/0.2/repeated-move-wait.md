# A repeated `move --wait` did not wait for the history

Found by a model-made test of the core on real processes.

**Symptom.** `move --wait` was interrupted after the handoff and run again. It reported success after 20 ms, with 2 of 20 MB copied.

**Cause.** The planner left out the partitions that the destination already owned, and a move may overlap the copying of an earlier
one. So the operation had nothing to wait for. The same held for `rebalance` and `resize` after `operation cancel`.

**Fix.** Such a partition stays in the plan, as a move to its present owner with the uncopied bytes as its size, until its history is
adopted and released. So progress, the blocked reason and the replacement of a dead voter work as for the first operation. `move`
also keeps a partition whose owner has not answered. `rebalance` and `resize` do not, because they would then be refused for any
group without a quorum.

**Cost.** `rebalance` and `resize` also wait for the history of earlier moves, and count those partitions. No format changes.

**Test.** `DamagedCopyTest.repeatedOperationWaitsForHistory`.
