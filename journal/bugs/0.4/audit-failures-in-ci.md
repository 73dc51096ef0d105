# The audit failed in CI, and passed elsewhere

**Symptom.** `scenarios/test_audit.py::test_each_fault` failed in CI after 567 s, on a commit that had passed the same `.ci/run` in a fresh clone.
A passing run takes 515 to 612 s. CI's summary had only the exit status, so the broken promise is unknown.

**Earlier causes,** each found in a failed run of this release and fixed:

| Cause | Fix |
| --- | --- |
| JVMs in separate PID namespaces shared a file in `hsperfdata` | `-XX:+PerfDisableSharedMem` |
| The pacer of copies slowed down for delays that it had not caused | A new pacer |
| A node that is killed during a replay leaves padding in front of older bytes, which `segment-copies` compared | The node catches up before the comparison |
| `delete_segment_files` stopped a leader, whose stop took 20 s, so the first stopped voter was replaced | The second node is a follower |

**Attempts to reproduce it.** Twelve runs of the failed commit, up to four at a time on 8 CPUs each, on a machine with a load of 35 to 155, all passed. In four of them the longest delay
without a fault, whose bound is 2 s, was 0.55, 0.60, 0.57 and 1.69 s.

**Cause (inferred, not shown).** The 1.69 s is close to the bound, and the same check [has failed in CI before](../0.2/audit-beside-other-suites.md), beside other suites.
That was fixed by running the audit alone. This release had made it parallel again, on 8 CPUs of its own, and its only phase with a tight bound ran while Maven compiled and
started its tests. Separate CPUs share the disk, the memory bus and the cores' other threads.

**Options.**

| Option | Result |
| --- | --- |
| Raise the bound, or repeat a failed run | Not allowed: the bound is a promise |
| Delay the other suites until the phase without faults has ended | Costs 80 s, but leaves `availability` and the timeouts of 15 and 60 s beside them |
| Run the audit on 16 CPUs before the heavy suites, which then get 16 CPUs each | Chosen. Its limits, workload and seed are unchanged |

The test's failure message now has the audit's failed lines, so CI's summary names the promise.

**Wrong guess.** That separate CPUs isolate a test with time bounds.
