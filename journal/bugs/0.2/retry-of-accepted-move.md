# A move failed as a whole after one of its topics was deleted

Found by a model-made random test that checked recorded histories.

A move of partitions of two topics waited behind a paused operation, and one topic was deleted. The retry of the request, with the same
`request_id`, got `not_found`, as if nothing had been accepted. The move then failed, and moved no partition of the other topic.

The leader validated the names before it looked up the `request_id`, and again when the operation started. It now looks up the ID first, and
the start skips the names that no longer resolve, as a running move skips deleted partitions. A name that belongs to a recreated topic by
then moves that topic's partition, which loses nothing. The fix has no cost.

Test: `OperationTest.queuedMoveAndItsRetrySkipDeletedTopic`.
