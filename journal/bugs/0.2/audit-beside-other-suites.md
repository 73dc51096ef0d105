# The audit failed in CI beside other suites

**Found by** CI, in one of three runs of nearly the same code.

**Symptom.** `P4-pause` had 210 violations in 99,118 appends. The first were delays of 2.2 s in the first resize.

**Cause (inferred).** `.ci/run` started the audit together with seven other suites, so its only timed phase ran while their clusters started.
The history of the failed run was not kept. With `--faults terminate_leader` or the full run, the longest delay without a fault was:

| CPUs for the audit's nodes and clients | This code | Release 0.2 |
| --- | --- | --- |
| 8 of its own (4 runs) | 0.58 to 0.87 s | Not run |
| 4, on a machine with a load of 40 to 60 (2 runs each) | 7.8 and 11.2 s | 11.2 and 8.0 s |

**Wrong guess.** That the other suites were installing packages. They were already installed.

**Fix.** The audit runs alone. Its limits, workload and seed are unchanged. **Cost:** a few minutes of CI.
