# Changing the replication factor through a target voter count

## Problem

The factor was fixed at `init`. A cluster that began with one copy had to be rebuilt, and nobody could raise 3 to 5 for a season.
The count was implicit in the length of each group's first voter list, and in the record of `init`.

## Options

Only the second was built.

| Option | Consequence |
| --- | --- |
| A plan that lists additions and removals, like replica moves | A cancellation leaves groups with 3, 4 and 5 voters, and the cluster has no factor for its next new group. A recovery needs a count anyway |
| A target count per group, which the start of the operation sets and a cancellation restores | One reconciler serves recoveries, both directions and cancellations. A promotion or removal that a delayed request completes after the cancellation is undone too |
| One joint change from three voters to five | Saves one round, but the promotion of two learners at once needs a new readiness check. Single steps reuse the one of recoveries |

The plan still names nodes, for the dry run and for the checks of disks and heaps. They are preferences.

## Rules

- A working voter leaves only while all others are current, have no pending repair and are not in maintenance, because it can have the only good copy
  of a segment. A failed one leaves if a majority of the others is intact. The leader checks the part that it can see again.
- The zone with the most voters gives one up first. A voter that is down keeps its zone until `dead_node_delay`, so a reduction during a zone outage waits.
- A catalog that has lost entries can find five voters where it expects three. Removing two would silently undo the operator's change, so a
  configuration with more voters than the catalog knows members raises the target.
- The topology carries the target. A node releases the segments of a former replica only when the group has all its voters again, and it compared
  with the factor of `init`: after a raise from 1, it would have released them beside a recovered group with a single copy.

Adoption, the wait after a reboot, Metadata and `min.insync.replicas` already derive from the actual voters.

## Cost in availability

With four voters a group needs three, so it tolerates one failure, as with three. With two it tolerates none, and twice as many nodes can stop it as with one.
A leader that is to be removed transfers its leadership first.
