# Other groups could shorten a consumer group's retention

**Found by** a model-made review of [the group expiry](../../decisions/unused-consumer-groups.md).

**Symptom and cause.** From 90% of a partition's memory limit, groups were deleted after 7 unused days instead of 30. Any user who could
create groups could thereby delete the offsets of another, whose consumers then skipped to the end.

**Fix.** That rule is gone. A full partition refuses new offsets and members, which loses nothing, and `consumer_group_limit` is reported
from 75%.

**Cost.** Abandoned groups keep their memory for 30 days, unless an operator deletes them.

**Test.** `CommittedOffsetsTest.nearlyFullPartitionKeepsUnusedGroups` replaces the test of the eviction, with the opposite expectation.
