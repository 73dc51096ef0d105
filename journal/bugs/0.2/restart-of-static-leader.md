# Restarting a static librdkafka leader rebalanced its group

**Found by** a model-made test of consumer groups, with the cooperative sticky assignor.

**Cause.** Below JoinGroup 9, a leader cannot be told to skip the assignment. It computed another one from outdated metadata, and any difference
started a rebalance.

**Fix.** The first assignment of a restarted leader starts a rebalance only if it has a partition that no member has. Ignoring it altogether would leave
the partitions unread that were added during the restart.

**Cost.** None measured. A change of coordinator between that JoinGroup and its SyncGroup still rebalances.

**Tests.** `ConsumerMembershipTest.restartedStaticLeaderStartsRebalanceOnlyForUnassignedPartition`; the case `consumer_groups.restart_of_static_leader`.
