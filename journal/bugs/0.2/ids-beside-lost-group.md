# A group without a majority blocks new topics (open)

Found by reading the code; the case `operations.topic_beside_lost_group` shows it. A new leader of the catalog issues no partition or
group ID until a majority of every data group has reported, because [the catalog can have lost IDs](../../decisions/diverged-replicas.md#the-catalog)
that only this group knows. An ID that is issued twice gives one topic the records of another.

Accepting the report of one voter instead of a majority was built and rejected. In
`CatalogRollbackScenarioTest.newTopicWaitsForSilentMajorityOfGroup` that voter has missed the lost topic, and a new partition then had 10
records of it.

These ways around the wait were examined only on paper:

| Option | Why not |
| --- | --- |
| Wait for a timeout, or for most nodes | The silent group can have the only nodes that saw the lost topology |
| Store in the catalog that an earlier leader has checked | A rollback restores that record too |
| Keep it in the memory of a majority of the catalog's voters | A resumed memory snapshot restores it, which is the fault of `CatalogRollbackScenarioTest.newTopicWaitsForSilentGroups` |
| Skip a range of IDs | The lost IDs have no bound, and partition IDs index arrays on every node |

The wait stays: it blocks only new topics, partitions and groups, says why, and ends when the group is started or recovered.

A coordinator whose uncopied history is in that group waits too. Loading only the rest would answer with missing or outdated offsets.
