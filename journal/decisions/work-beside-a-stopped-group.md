# Work beside a stopped group

## Problem

In a stress test of 0.3, one of five groups lost its majority during a growth. The growth could not finish, and everything else queued behind it. After
`operation cancel`, a move still waited for the outcome of the moves from the stopped group, `rebalance` was refused, leaders were no longer
balanced, and 2 of 12 new partitions went to the stopped group. With 333 groups, a random failure of a tenth of the nodes stops about nine.

## What counts as stopped

A group without a leader is stopped at once if a majority of its voters is down, and otherwise after 6 s, which covers a group that waits for
`node confirm-disk`. Only the controller knows that, so the commands that place partitions carry the list.

## Options for the order of operations

| Option | Result |
| --- | --- |
| Drop the order while any group is stopped | Not built. In a large cluster that is most of the time, and a retirement that was submitted after a growth must find the new nodes in use |
| Overtake a blocked operation, and leave the partitions of its plan alone | Not built. A growth by half names a third of all partitions, so a hot one could often not be moved |
| Overtake it, and let the later plan win | Chosen. Without a rule the two would move a partition back and forth, because each drives its moves until all have arrived. So the start of the later one removes its partitions from the earlier plan |

A partition in a group that the earlier operation drops is not removed from that plan but redirected. Otherwise a cancellation of the later operation would
leave a shrink that waits for a group that nobody empties.

The first version let every move overtake. Two tests showed that a move into a group which a growth is still creating was then refused instead of queued.
Such a move keeps its turn.

A resize still waits, and is refused if it needs the stopped group. It could skip that group, but would then report success for an uneven result.

## Limits

- The catalog does not know which group holds unadopted history. So while any group is stopped, an operation that still copies history counts as blocked,
  and a rebalance leaves such partitions alone. Their load counts in its plan, and only their moves are omitted.
- All of it needs format version 4, because replicas of 0.3 would apply overlapping plans differently.

## A flapping node

A node that froze for 3 s in every 11 s led a group at 8 of 8 freezes, each a stall of 0.55 s, because 4 s of service made it a successor again. That time now
grows fourfold with each return without a graceful stop, up to 10 minutes, and is forgotten after 20. One failure adds nothing, so a crash and a restart
behave as before. Excluding the node from elections too was not built: it can be the only voter with the latest entries. The count is not replicated, so a
new leader of the catalog begins at zero.
