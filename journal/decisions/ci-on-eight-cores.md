# CI on eight cores

**Problem.** CI's machine went from 32 cores and 128 GiB to 8 cores and 32 GiB, with the same limit of 90 minutes. One run of the unchanged `.ci/run` there showed three things.
Only the audit had the machine to itself; the host took 7 to 44% of its CPU time.

| Check | Result | Change |
| --- | --- | --- |
| The audit | It passed in 835 s, against 387 s on 16 CPUs, at a load of 34. The longest delay without a fault was 1.52 s of the 2 s that it allows | It runs in `--full`, on 32 CPUs, with the same bounds, load and seed |
| Integration tests | The kernel killed four nodes for lack of memory. Each local cluster took a third of the memory, and a single server a quarter, in two processes of tests and beside other work | Nodes get 512 MiB, and single servers 256 MiB. The demo keeps its default |
| The simulator's tests | Half of them took 22 minutes, in one process, on a saturated machine | One process for every 2.5 CPUs |

**Not chosen.** A lighter load or fewer nodes would keep the audit in CI, and make it weaker. As it is, it would fail at times for lack of CPU time, as it
[did beside other suites](../bugs/0.4/audit-failures-in-ci.md). Running the Java tests beside the system tests would save about 15 minutes, and give those with timeouts less than their two CPUs.

**Cost.** The default checks no longer have a checker that shares no code with the product. `test_random_faults.py::test_short_run` remains, with `flotilla verify`.
