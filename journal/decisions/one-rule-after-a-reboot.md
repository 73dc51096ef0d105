# One rule after a reboot

## Problem

A reboot can hide a block-level snapshot. In 0.3, witnesses excused a silent voter on evidence that a short partition could hide, and four cases
each lost 100 acknowledged appends. Three voters cannot give both safety after a rollback and unattended service with one voter dead and another rebooted.

## Options

| Option | Result |
| --- | --- |
| Witnesses | Those losses, and five listed outages |
| Trust a rebooted disk, as plain Raft does | Widens the losses. It is the setting `auto_confirm_reboots`, for fleets without snapshots |
| Wait for all other voters, or for `node confirm-disk` | Chosen. A start counter that the peers store detects a former machine |

## A voter that answers "no replica"

A random seed showed a further loss. Of voters 1, 2 and 3, node 2 is down, and node 4 replaces node 1, whose replica is deleted. Node 3 reboots from a snapshot
from before that change. Node 1 was excused and node 4 never asked, so nodes 2 and 3 overwrote committed entries. Now only a node with a new directory is
excused, and only if no node outside the stored voters can have succeeded it (`LostVoterDetector`, `ReplacedVoterTest`).

Two more things were wrong at first. A waiting voter answered heartbeats, so after a quick reboot the leader stayed in office without commits, and `status` named
no remedy; it now falls silent after one election timeout. And without the catalog, `status` took an outdated route for a leader, and omitted the stopped group.

## The confirmation and the start counter

A confirmation names the process, so a delayed one cannot confirm a later start. Each node stores `auto_confirm_reboots`, so the setting needs no catalog.

Each start without a matching marker raises a counter. A node handles a peer's Raft messages only after that peer has stored it, so old directories on a former
machine learn of a later start before any election. The counter follows the wall clock, because an older backup would otherwise count from an older number.

At first only the voters of the node's own groups stored it. A model-made review found that this was weaker than the witnesses in every cluster of more than three nodes:
with one voter down during the move, the former machine led with an outdated log, while all voters of the catalog ran
(`reboots.test_return_to_former_machine_after_confirmation`). A node now also registers with the catalog's voters. It does not wait for them, because an outage of
the catalog must stop no group. Their answer has the election timeout that a restarted voter waits for a silent one, and a later answer still suspends the voter.

## Cost

A dead voter and a reboot of another one stop the group until the command. So does a power failure after which one voter stays down, has lost its manifest, or has
a backup without the replica. A container with a new `/dev/shm` counts as rebooted. Six cases on real processes that involve a dead voter and a reboot now run the command.
The first contact with a peer takes one more round trip, and after a reboot one file write.

## Random faults on real processes

`random_disk_faults.py` rolls back, copies, erases or changes the owner of one voter per round under load, while the only other holder of its appends is down, and random
voters reboot. Its operator confirms each intact disk that `status` names. With three nodes, it passed 8 rounds at format 4 and 8 with returns to 0.3, and with six nodes 8 more.
It found [a stalled producer](../bugs/0.4/metadata-without-brokers.md), and no lost append.

## What remains

`UnnoticedRollbackTest` has an expected failure for each of these. Kafka was not run.

**The former machine, if no running node has heard of the move.** Voter 3 is down. Voter 2 stops, continues on a new machine with a truthful confirmation, and
acknowledges appends with voter 1. Both fail, and voter 3 and the old directories of voter 2 start. Neither has received a message since before the move. So both have
exactly the state of a run in which nothing was moved, voter 1 has died, and the two processes restart. That run must serve, so this one does too.

| Attempt | Result |
| --- | --- |
| A prototype without the confirmation | Looked fixed, because the append was never acknowledged |
| Register with the catalog's voters | Kept. It cannot help where they are the group's own voters |
| Let every start wait, as after a reboot | A prototype of one line. It ended this loss in 4 of 4 seeds, but a restart of a process beside a dead voter then stopped the group in 8 of 8 runs. A crash would need an operator |
| Let the marker expire, and delay the confirmation for as long | Not built. It is the previous row for every outage above that time, and it depends on clocks |

The command's prompt and the manual state the precondition instead.

**A memory snapshot.** A resumed machine has no start, and the same state as one that was paused at the time of the snapshot. A paused voter must be able to form a quorum with
the third one while the holder is down. Witnesses caught this only if they had heard the lost writes.

**Block-level snapshots of a majority** have the same bytes as its disks after a power failure at that time. Only a manual step after every power failure would cover them.
