# Formats that can change

## Problem

Records were positional, and a subtype's tag was the hash of its class name, so a rename or a new component changed the
format. c17ad12 changed a file and a message without changing a version, and data of its parent crashed the node.
Several fixes for data loss needed new components, on clusters that can never stop. In profiles, the codec's reflection
also took 12 to 15% of the node thread.

## A schema library or our codec

`scripts/codec-comparison` (commit "Compare the codec with Protocol Buffers, as an experiment") converts a Raft frame
from records to bytes and back. The figures are thread CPU time, the best of ten rounds, in three alternating runs at a
load average of 20 on 32 cores. Protocol Buffers 4.36 includes the conversion between its classes and our records,
because the Raft core switches over sealed records.

| | Reflection (bc162b8) | Protocol Buffers | Generated classes |
| --- | --- | --- | --- |
| One entry of 600 bytes, ns | 781 to 1,004 | 555 to 626 | 275 to 350 |
| 40 groups without entries, µs | 20 to 34 | 9 to 13 | 2.5 to 3.8 |
| 64 entries, µs | 18 to 20 | 18 | 8.6 to 9.2 |
| Allocated for the 40 groups, bytes | 30,000 | 35,900 | 11,200 |
| Encoded size of the 40 groups, bytes | 2,885 | 1,640 | 2,885 |
| Creating the first codec of a process, ms | 86 to 128 | 0 | 149 to 198 |
| First use, ms | 41 to 67 | 107 to 166 | 0 to 3 |

A library would not have replaced our codec: version 1 must be read for good, and written until the upgrade is finished.
It would have added a second encoding, and a schema and two conversions for each of some 300 records. Its varints are
its one gain. We kept the codec, and generate one hidden class per record with the JDK's class file API. An annotation
processor would also move the generation out of the start-up, but it cannot reach private records; we did not build it.

The first use matters as much as the mean. Reflection linked each accessor when a message of its kind first appeared,
which is on the node thread during the first move or election. The effect on a whole node is not measured here.

## Adding a component

| Option | Result |
| --- | --- |
| A number and a length for each field, so that old readers skip it | Not built. Version 1 cannot read it, and a replica that skips a part of a command diverges |
| `encode(value, clusterVersion)` omits newer components | Not built. A follower can apply a new entry before it learns the version, and its snapshot would then silently lose state. Every encoding thread would also need the version |
| The value decides: the lowest version that represents it, with a prefix from version 2 on | Chosen. Nothing is omitted, and decoding needs no context |

The price is that a forgotten gate writes version 2 too early. The prefix makes that easy to detect, also in nested
encodings: the simulator searches all frames and files for it until the upgrade is requested.

Version 1 has no envelope, so the prefix must not be the start of a valid old value. Those begin with a tag, a flag, a
count, a time or a non-negative ID. A random 64-bit ID in a message would match with a probability of 2^-56.

The old hashes became explicit tags with the same values. Renumbering them would have needed two tags for each type.

## Where the version lives

The first plan was a catalog command, and the version in the handshake. Both were wrong:

- The catalog's leader can be the node with the old release, and a data group can receive a new entry before the
  topology that announces the version.
- The old release demands exactly 1 in the handshake, and connections outlive the raise.

So each node stores the version, every frame carries it (8 bytes), and the node that the operator asks coordinates. One
round was not enough either: a node could be rolled back between its answer and the raise. The second round makes every
directory unreadable for the old release before any new byte exists.

The raise is a command, not automatic, because otherwise the time for a rollback would end with the last restart.
`status --problems` lists the upgrade until it is finished.

## A lost majority before the raise

We first required every node to answer, without exception. A review then measured recoveries at version 1: 19 of 80 lost
an append that a surviving replica had, because that version cannot describe a history with a gap. The operator could not
avoid it, since the lost nodes blocked the raise. `--without-nodes` now skips nodes that do not answer.

At first only the command refused a recovery at version 1. Now the node that receives the request does, and the controller suspends
one that 0.1 has begun until the raise. That removed a second history planner and the survivor's rewriting of segments. On real
processes, bc162b8 recovered the catalog and one of two groups, and this release finished with all records.

## A running node of the old release after the raise

A quorum cannot be required for the raise, because the recovery of a lost majority needs it. So a node that was merely cut off
can be left behind. We paused real bc162b8 processes during the raise. Such a node drops every frame that it receives, but its own
are still accepted. The tests are in `RecoveryAtFirstFormatVersionTest` and its base class, which drops the same frames.

| Case | Before | Now |
| --- | --- | --- |
| One node of three | No loss, and it caught up after its upgrade. It was listed only as `voter_behind` | `upgrade_pending` names it |
| Two nodes of three | They kept serving, appeared to be down, and a recovery was accepted. **100 of 300 acknowledged records were lost** | Pings and surveys keep version 1, and the recovery is refused. All 300 remain |
| Lost members return with 0.1 after a recovery | They could not read their deletion, and kept their replicas | The deletion keeps version 1 |
| The asked node has an outdated topology | The raise omitted a node | Refused if any node has a newer one |
| All nodes run, and the catalog has no quorum | The raise needed the catalog, whose recovery needed the raise | The raise needs no catalog |

Encoding every frame in its recipient's version was rejected, because the log entries in it can need version 2. The placement
still chooses such a node for new replicas, which wait for its upgrade.
