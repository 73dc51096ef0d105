# System tests on pytest, and a parallel CI

## Problem

The 377 fault cases had their own runner, a text file of 83 expected failures, and a list of modules in `.ci/run` that selected 76.
The scenarios, client suites and archive tests were separate programs, and five programs had their own code around `flotilla local`.
CI took 25 minutes in six serial stages, with the unit tests in the fifth. Several suites used fixed ports on the host, inside the range
from which builds and integration tests choose theirs. CI had refused two of the last four submissions.

## Isolation

A test needs its own network, mount and PID namespaces. Only the first option was built.

| Option | Result |
| --- | --- |
| An inner pytest per test under `unshare`, whose reports the outer one publishes | Chosen. Fixtures, parameters and markers work. 52 trivial tests took 10.7 s on two workers |
| Call only the test function in a child | Fixtures would run outside the namespaces |
| Fork the xdist worker | The worker has threads, and a PID namespace needs a second fork |

Process 1 is a shell, so that the detached nodes of `flotilla local` are reaped. Each test has an empty `/dev/shm`, because process IDs
now repeat, and libfaketime names its objects there by process ID.

**A mistake.** The first conversion collected 362 cases, the number of `def test_` lines. 15 more are created by a function that passed a
lambda to `mark_slow`, and pytest takes a lambda as the marker's argument. Comparing the lists of names before and after found that.

## Expected failures

| Tests | A pass | Reason |
| --- | --- | --- |
| Real processes | `XPASS` in the summaries, and the property `unexpected_pass` in the JUnit XML | Many known issues depend on a race, so a strict marker would fail CI by chance |
| Simulated scenarios | Fails the test. It was skipped before | They are deterministic |

The marker accepts only `PromiseBroken`. A failed setup, or a process that ends without a report, fails the run.

## Launchers

`Launcher` runs commands and servers. `LocalCluster` puts `flotilla local` on top of it for the audit, the client suites, the archive's
tests and the benchmarks. `Node` uses it for a server in its own network namespace. The two kinds of cluster remain: packet filters need
an address per node, while the archive's tests must run `flotilla local`, and the benchmarks must work without root.

## CI

Single runs on a shared 32-core machine with a load between 10 and 70:

| Test | Seconds |
| --- | --- |
| Audit | 468 |
| Random faults | 128 |
| Stock clients, Sarama, Kafka's tools | 93, 53, 25 |
| Archive | 76 |
| Catalog outage, joint quorum | 72, 41 |
| Environments | 61 |

The first plan started the cases after the audit, which [fails on busy CPUs](../bugs/0.2/audit-beside-other-suites.md). That would have
left 20 CPUs nearly idle for most of 8 minutes. The audit's log showed that its only timed phase ends 36 s after its start. So the cases
start when the two directed scenarios have ended, and share the audit's CPUs from then on. `bin/check` keeps 12 CPUs throughout.

**Cost.** All checks share one disk. The search for the deliberate defects moved to `--full`; every run still checks that the patches apply.
