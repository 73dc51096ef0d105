# Founding a cluster

## Problem
`init` has to choose one cluster ID and one set of catalog voters before any membership exists. Two
calls can run at once, the initiating node can lose power, and a data directory can be emptied.

## Options
Only the last one was built.

- **The lowest node ID decides.** Two nodes with different partial views both believe that they are
  the lowest.
- **Two-phase commit with a lock on each node.** After a crash of the initiator, nobody can tell
  whether it had committed, so the locks can be neither released nor completed.
- **Single-decree Paxos.** A later call finds the accepted record and completes it. The quorum of an
  attempt is every node that answers its survey.

## Choice
Paxos needs intersecting quorums, and `--expected-nodes 3` on six partitioned nodes does not give
them. So the survey must also reach a majority of the initiator's seeds. The cost: with two seeds,
both have to be up for init. Nodes with disjoint seed lists that cannot see each other can still
found two clusters; no protocol can tell that from two intended ones.

Votes are on the state disk, so an emptied data directory does not forget them. A join writes the
data disk first. A cluster ID on the state disk alone therefore proves lost writes, and the node
takes a new directory ID, which stops it from creating its founding catalog replica a second time.

Polling the seeds is not enough to rejoin: a node that is its own only seed knows nobody after its
data directory is emptied. Announcing to a random node would in time connect all pairs. Each member
announces to its two successors in the ring of node IDs instead.

## Evidence
On the simulated runtime, 1,000 seeds each of six concurrent inits (half of them with 5% loss,
duplication and reordering) and of a power loss during init gave one cluster every time. With the
adoption of an accepted record removed, 7 of the 86 cases of `InitTest` fail.
