# Five catalog voters in large clusters

## Problem

The catalog had three voters at any size. In a model-made test, a reboot of all nodes without one machine left it without a leader.
When a random tenth of the nodes fails, three voters lose their majority with a probability of 2.8%, and five with 0.86% (calculated).

## Choice

From 30 hosts on, the controller sets the catalog's target to five voters, and at 20 or fewer back to the replication factor. The reconciler of
`resize --replication-factor` adds and removes them, so zones and learners need no new code. Hosts count instead of nodes, because two voters never share one.

`init` still founds the catalog with the replication factor. The other two voters follow within seconds, and there is one path instead of two.

The leader balancer counts a catalog voter of a large cluster as one leadership, and the catalog's leader as more than all groups. Small clusters are
unchanged: with 12 nodes the catalog's leader took 5.3% of a core beside 3.5% of another node, which is not worth a transfer.

## Cost

- Every voter is a relay, so an idle node makes five calls where it made three. A relay's idle load is the same, and it answers two fifths of the nodes at each change instead of two thirds.
- After an election of the catalog, its new leader hands over its data group, which delays those appends briefly.
- A retirement that leaves fewer than five hosts is refused while the catalog has five voters.
