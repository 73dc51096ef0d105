# A group of 4,000 members never finished its rebalance

Found by a model that tested the limits.

**Symptom.** 4,000 consumers of one group started 2 ms apart. None got an assignment in 90 s, the coordinator's data group had 15 to 29 elections, and an unrelated producer stalled for up to 7 s.
2,000 members did the same. The same members in 40 groups caused no election.

**Cause.** Each JoinGroup listed the protocols of all other members, so a rebalance cost 16 million list operations on the node thread. Heartbeats waited behind a burst of joins. The election
then sent all members to the successor at once.

**Fix.** `StoredGroup` counts the members of each protocol, so a join takes constant time. The first rebalance now takes 13 s, of which the members' start is 8 s, with no election and a longest stall of 0.2 s
(one run each of two clients, on 8 CPUs). A bound on the requests of a burst was not needed.

**Cost.** One map per group.

**Tests.** The cases of `large_groups`. `ConsumerMembershipTest.formerProtocolsOfMemberDoNotCount` checks the counts.
