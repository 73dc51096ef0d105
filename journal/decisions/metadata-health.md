# In-sync replicas and lost leaders in Metadata

## Problem

Metadata came from routes and the topology. Only an election replaces a route, so a group without a quorum kept its leader
for good, and every voter was listed as in sync. `kafka-topics --under-replicated-partitions` could print nothing.

## Options

Only the last was built. The figures of the others are calculated.

| Option | Outcome |
| --- | --- |
| The controller commits health into the topology, as Kafka does | In three nodes, the failure that stops a group stops the catalog too, so the main case would never be reported. Each change would also be synced on every node |
| Each node probes each group | 333,000 connections with 1,000 nodes |
| Health travels with the route | A deposed leader has no higher epoch to publish, and a dead one publishes nothing |
| **Voters report to the relays, which answer with the defects** | Three calls per node and second, with empty answers in a healthy cluster. Needs no quorum |

## What counts as a lost leader

Stock clients send nothing to leader -1, so a false report costs availability.

- One answer that knows a leader outweighs all others. A follower's word counts.
- If no voter reports at all, a majority of the relays must have answered. Otherwise a node that is cut off would declare
  every group lost.
- A defect must last three rounds, and a new route ends it at once. Elections therefore never show.
- The entry keeps its leader epoch, so that a client can compare it with a later leader that it knows.
- Nodes of format version 1 send no reports, so lost leaders are reported only from version 2.

One ambiguity remains. A voter that hears nobody cannot tell whether the others are down or it is cut off. It reports no
leader for its own groups, and a client that asks only that node waits. Naming the old leader instead would be the
original fault whenever machines lose power.

| Fault | Test | Before |
| --- | --- | --- |
| A killed node is in sync | `StatusIT#metadataFollowsLossAndReturnOfNodes` | [1, 2, 3] after 40 s |
| A group without a quorum has a leader | `GroupHealthScenarioTest#groupWithoutQuorumIsLeaderlessUntilItsElection` | No node reported it; now all do within 8 s of simulated time |
