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

## Cost

A dead voter and a reboot of another one stop the group until the command. Three cases that used to continue by themselves now run it.

## What remains

A prototype without the command made `block_snapshots.test_former_machine_without_witness` look fixed, because its append was never acknowledged. With a
truthful confirmation after the move, the case still loses appends: the former machine has not rebooted, and the only peer that has the later start counter is down.
