# A node exhausts a heap of 128 MiB after the replay of a long WAL (changed, not confirmed)

**Found** by a model that checked a changed test. `restarts.replay_of_large_records` waited for a WAL of 64 MiB, which only a slow checkpoint produces, and so timed out at times.
Its set-up now delays the manifests' renames until the kill. With that, the test still fails on release 0.2, as it should.

**Symptom.** Its tenfold variant, `tenfold_loads.replay_of_large_records`, has 10,000 partitions and ten producers of 1 MB records. In 3 of 11 runs on 69f26042, node 2 exited with `OutOfMemoryError`
just after it had replayed its WAL and joined. On 0235b6f8 all 4 runs passed, which is too few to show a regression. The plain variant passed in 5 runs.

**Probable causes,** from the code and one GC log. No heap dump exists, because the five runs that were set to write one all passed, and the run with the log did not fail either.

- A replay kept a quarter of the heap in commands, counted by their size. The collector's regions have 2 MiB, so a command of just over 1 MiB can occupy twice that, and all of them half the heap.
  In the log, the replay had allocation failures on every node, and one node later kept 80 to 85 MiB after its young collections.
- A WAL of that length makes the checkpoint overdue, so it starts as soon as an eighth of the heap remains to be applied. Its manifest then needs one array of up to 16 MiB, in contiguous regions.

**Change.** A replay keeps an eighth of the heap in commands, which frees 16 to 32 MiB in this case.

**Tried, and not kept.** Starting no checkpoint for the WAL's length while a replica has committed, unapplied entries of its recovered log. A stopped or frozen replica may never apply those, and would then stall the node's other groups.
Its test in the simulator also still saw a manifest of 109 kB, perhaps from the checkpoint interval. A wait that ends when the applied index stops is left to try, and so is writing a manifest in parts.

**Cost.** A long replay takes up to three eighths of the heap's size in direct memory instead of a quarter.

**Test.** `ManifestReplayTest.retainsOnlyItsBudgetInTheHeap`. The tenfold case was not repeated, so the known issue stays.
