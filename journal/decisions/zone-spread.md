# Placement keeps its zone spread

## Problem

A model-made stress test switched one of three zones off for 50 s during a growth from 4 to 6 groups. After 20 s the operation replaced
the voters of both new groups in the other zones, and succeeded. The next outage of another zone stopped a group.
`zone_outages.test_outage_during_growth` repeats that on e3194d2: the groups end on nodes 1, 13, 14 and 2, 16, 17.

The rule "no replacement while over a fifth of the nodes are down" covered only `dead_node_delay`. Reading all callers of the placer
found four more ways to lose by a short outage:

- A replacement or retirement whose successor was down for 20 s took a node in any zone.
- A learner was abandoned after 20 s, with all that it had copied.
- A queued growth that could not be placed failed after 60 s.
- The substitute of a group that never had a leader was placed without a check of its zones.

## Options

| Option | Result |
| --- | --- |
| Apply the outage rule to blocked operations too | Needed, but not enough. It counts only nodes with voters, and at least two. A zone with one voter and its successor is no outage (`replacementWaitsForZoneOfItsSuccessor`) |
| Never put a majority into one zone | Rejected without a run. If a zone's only node is dead, voters in a, a, b survive more failures than voters in a, b and a dead one |
| Give up a zone only if none of its nodes is expected back, and repair the spread later | Chosen, together with the first |

A node is expected back while it is in maintenance, has been down for less than `dead_node_delay`, or is part of an outage.

`ZoneSpreadRepair` moves a voter when one zone has a majority, three zones have run for a minute, and no operation is open. A node receives one
replica at a time, and at most twice as many as the source has: otherwise the first node of a new zone would get a voter of every group.

## Wrong guesses

- One predicate for "operations have stopped waiting" also stopped the recreation of a new group that had lost two voters, because those two are an
  outage. Three tests failed. A recreation copies nothing, so it goes on during an outage, but checks the zones.
- A grace period of 20 s after each outage also delayed the repair of a node that had been dead for 16 minutes. It now applies only to operations.
- With a minimum uptime of one blocking timeout, the repair began while a test was still restarting nodes with new zone labels. Operators relabel so too.

## Cost

An operation that needs a voter in the failed zone waits for the zone; appends do not. If the zone is lost, the operator retires its nodes.
That retirement would have queued behind the blocked operation, so the retirement of nodes that are all down now overtakes, as a replacement does.

All five scenarios of `ZoneOutageTest` fail without the change, with both seeds.
