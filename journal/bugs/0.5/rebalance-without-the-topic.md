# Members skipped the first records of a recreated topic if they had rebalanced without it

**Found by** a model-made test of release 0.4, with Java consumers at `auto.offset.reset=latest`.

**Symptom.** The group rebalanced while its topic was deleted. After the creation, it skipped the 200 records that were appended before its next rebalance.

**Cause.** The coordinator stored offset 0 only for topics in a member's latest assignment, which was empty.

**Fix.** When a member joins again, the coordinator stores offset 0 for each topic of its *previous* subscription that is newer than the assignments. Using the new subscription, at
the end of the rebalance, was rejected: a member that has only now subscribed to a young topic expects its reset policy. Restored and mirrored topics are exempt, because they bring their own offsets.

**What remains.** A member with a pattern drops the absent topic from its subscription, which needed [another fix](topic-missing-from-a-subscription.md).

**Cost.** A member that subscribes before a topic's first creation also gets all its records, whatever its policy; none of them precedes its subscription. One parse of the subscription per JoinGroup.

**Test.** `java_groups.recreation_after_rebalance`, with eager, cooperative and static members.
