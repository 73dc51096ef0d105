# Our client asked only nodes that were cut off

**Found** by a model-made history check. With three of five nodes cut off from their peers, 4 of 50 clients got no acknowledgment
in 45 s, although the group had a new leader.

**Cause.** A client rotated its refreshes over the same three nodes, and all three answered promptly with the old route.

**Fix.** While refreshes follow each other within 5 s, the rotation gains one node per three refreshes. Rotating over all nodes from
the start would open a connection from every client to every node after each move.

**Cost.** In a long outage a client opens a connection to each node.

**Tests.** `ProducerTest#findsTheLeaderWhenMostNodesAreCutOffFromIt`, and the case `client_library.metadata_of_cut_off_nodes`.
