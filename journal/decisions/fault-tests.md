# Fault tests on real processes

## Problem

The simulator replaces the disk, the sockets, the threads and the clients. These tests keep them.
[docs/development/fault-tests.md](../../docs/development/fault-tests.md) describes the scripts. All figures are from 2027-01-07.

## Separate machines

Nine servers of 2 cores and one client of 4, round trip at least 2 ms, one node per machine with its
data and state directory on one disk. The faults were injected from outside, while this ran:

```sh
system-tests/fault-tests/external_faults.py --admin ... --bootstrap ... --directory run1 --duration 1800 \
  --stop-file stop1 --seed 1 --rate 2000 --clients 50
system-tests/fault-tests/external_faults.py --admin ... --bootstrap ... --directory run2 --duration 1500 \
  --stop-file stop2 --seed 2 --rate 1500 --partitions 200 --clients 50
```

| | Run 1 | Run 2 |
| --- | --- | --- |
| Commit | 5b01e7b | 1bc6949 |
| Partitions, duration | 4,000, 1,605 s | 200, 702 s |
| Power losses (of all nodes at once) | 24 (2) | 22 (8) |
| Network partitions: one node, halves, thirds, one-way | 27 | 27 |
| Destroyed machines (successor with a new node ID) | 5 (2) | 5 (2) |
| Operations succeeded, cancelled, failed | 26, 1, 0 | 63, 13, 0 |
| Appends, all acknowledged | 3,211,477 | 1,055,166 |
| Probes of the end offset | 312,431 | 133,320 |
| Longest stall, after a power loss of all nodes in run 1 | 10.2 s | 7.6 s |
| Violations | 0 | 0 |

Operations ran back to back, so nearly every fault hit one. In run 1 that was mostly the history copy,
which is why run 2 has fewer partitions and three times the operations. A machine was destroyed only
when `status --check` passed. Run 1 had a false start without faults, because the driver sent a
malformed request; its 55,783 records stayed in the log as foreign records.

**What this does not show.** The machines were virtual. A power loss killed the processes without
closing their sockets and dropped the unsynced page cache, but it kept direct writes and tore no
block. The WAL uses direct writes, so these runs test the syncs of segments, manifests and the marker,
and not the WAL's fsync. Only the simulator tests that.

## Namespaces on one machine

`system-tests/fault-tests/random_faults.py --seed N`, six nodes plus successors. No run failed.

| Seed | Commit | Cores | Flags | Faults | Operations succeeded | Appends | Longest stall |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | about 5b01e7b | 32, overloaded | `--duration 90` | 8 | 5 | 306,587 | 12.5 s |
| 1 | 9a4eac0 | 8 | `--duration 240` | 36 | 18 | 521,026 | 9.5 s |
| 2 | 9a4eac0 | 8 | `--duration 240` | 36 | 19 | 514,119 | 13.8 s |
| 3 | 1bc6949 | 6 | `--duration 200 --rate 1000` | 40 | 15 | 277,117 | 20.4 s |
| 4 | 1bc6949 | 6 | The same, `--client stock --clients 4` | 30 | 13 | 226,389 | 12.1 s |
| 5 | 1bc6949 | 6 | `--duration 200 --rate 1000` | 40 | 26 | 260,384 | 11.1 s |
| 1 | 1bc6949 | 2 | Those of CI; 174 s in all | 10 | 4 | 39,880 | 18.6 s |
| 1 | about 1bc6949 | 2, overloaded | Those of CI | 10 | 3 | 47,437 | over 30 s |

A run with seed 6 was stopped in its first minute to return the machine. The test sets no limit on
stalls, because its faults take majorities away and a JVM starts slowly on shared cores. In the last
run two voters of a group needed 26 s to start; 841 appends were refused and 820 had an unknown
outcome. In all other runs every append was acknowledged.

## Holding a state that lasts milliseconds

Cutting the network just before the promotion would be a race against the 300 ms after which the
leader refuses to promote. Instead, the group is idle, and the leader's packets over 200 bytes to two
members are dropped. Heartbeats and the learner's readiness query pass, so the leader appends the
joint entry and stays leader. `status` shows `outgoing_voters` before and after the appends. The same
filter holds back a seal until the two groups are separated.

| Test | Runs | Result |
| --- | --- | --- |
| `joint_quorum.py` | 3 of 3 | No acknowledgment. The leader answers `REQUEST_TIMED_OUT` after 5.1 s while it still gets heartbeat responses, and after 0.56 s when the two members are isolated. All other answers are refusals within 0.3 s |
| `catalog_outage.py` | 3 of 3 | 20 sealed partitions took appends 0.86, 0.99 and 1.03 s after the groups regained contact, with the catalog and the source's leader dead. Longest stall over four failovers: 0.49 to 1.02 s |

With either of the deliberate defects `commit-on-new-majority` and `commit-on-old-majority`, the
matching half of `joint_quorum.py` fails, because the joint entry commits and the state ends.

Three earlier versions of these tests were wrong, and failed on a correct product:

- They assumed that the catalog gets nodes of its own. It shares those of group 1.
- They did not accept `LEADER_NOT_AVAILABLE`, a documented refusal.
- The size filter also applied to the heartbeat connection. The leader lost its quorum, probably when
  TCP put two heartbeats into one packet. A member that could reach both majorities was elected and
  rightly acknowledged an append. The heartbeat connection is now exempt.

A second, model-made review read the last two changes and found the tests as strict: an acknowledgment still fails
them, and the list of accepted errors became shorter.

CI runs both directed tests beside no other check: one asserts times, and both assume that no leader changes by itself.
While they were not in CI, a seal was limited to 16 partitions, and `catalog_outage.py` failed on a correct product. It still moves 20:
16 must activate within the same 2 s, and the other four must take an append at the next offset.

## Defects found

None lost data or gave a wrong answer.

1. **Offset lookups of the light client starved (fixed).** In the first run, 150 probes timed out after
   30 s although no append waited over 12.5 s, and only half of the probes were sent. A node serves one
   ListOffsets request of a connection at a time and holds it for up to 250 ms during an election, and
   the client pipelined up to 256. The first guess, stale routes, was wrong. The client now keeps one
   request per node in flight and merges the waiting lookups. No later run had such a timeout, except
   the one whose group had no majority for over 30 s.
2. **`bench` could not start without the catalog (fixed).** The client sent CreateTopics for a topic that
   exists. It now asks for Metadata first.
3. **Small segments copy slowly (open).** On the separate machines, the history of 1,333 partitions with
   9.5 MB was 82% copied after 30 s without faults: about 40 partitions/s. From reading the code, not
   from a profile: each partition is its own download and its own sync request, and `SegmentSyncer`
   spends a paced fsync and a paced inventory commit on each request. Filling a step from several
   requests would share the commits. Writes had moved after 1.6 s.
4. **The Produce request's `timeout_ms` is ignored (open).** With 2,000 ms, the answer came after 5.1 s.
