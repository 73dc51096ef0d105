# Finds that were seen once

All were found by model-made tests. None has a confirmed cause, a fix or a case.

- **A recovery lost an append that its survivor had.** `bin/simulate --replay 9240556` shows it on 2dd37f7 with [this patch](unmerged/seed-9240556.patch).
  A partition moved from group 1 to 2 and back, and group 2 was recovered from an outdated survivor. A voter of both then exported its diverged replica.
  `DivergedReplicas.runExport` keeps only the segments in the present state of other replicas, and that of group 1 can have been replaying.
