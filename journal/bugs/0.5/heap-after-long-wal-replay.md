# A node exhausts a heap of 128 MiB after the replay of a long WAL (open)

**Found** by a model that checked a changed test. `restarts.replay_of_large_records` waited for a WAL of 64 MiB, which only a slow checkpoint produces, and so timed out at times.
Its set-up now delays the manifests' renames until the kill. With that, the test still fails on release 0.2, as it should.

**Symptom.** Its tenfold variant, `tenfold_loads.replay_of_large_records`, has 10,000 partitions and ten producers of 1 MB records. In 3 of 11 runs on 69f26042, node 2 exited with `OutOfMemoryError`
just after it had replayed its WAL and joined. On 0235b6f8 all 4 runs passed, which is too few to show a regression. The plain variant passed in 5 runs.

**Cause.** Not known. The last five runs were set to dump the heap, and all passed. Whether a further start succeeds was not tried.

**Test.** That case, which fails at times.
