# A hung disk blocked operations and repairs

Found by model-made tests with `fsfreeze` on a974465. A shrink or a move to a group with a frozen follower ran for ever without a
`blocked_reason`, and the node's retirement queued behind it. A dead voter was never replaced if the chosen spare was frozen.

## Cause

The controller gave up only on nodes that were silent, full or had lost data. A node with a hung disk keeps reporting.

## Fix

`StallMonitor` times two signs, which reports of every format version have: a WAL write that does not end, and a replica on a running
node that does not answer its leader. The second is needed because the creation of a replica hangs before its first WAL write.

| Member | After 20 s |
| --- | --- |
| A voter that blocks an operation | It is replaced, or named in `blocked_reason`. Without an operation, only the first sign counts, after `dead_node_delay` |
| A learner | It is abandoned if another node is eligible, and its node gets no replica for 60 s. A `--with` node is kept while the outgoing voter works |

History that stops advancing for any other reason now shows in `blocked_reason` after 20 s, with the nodes that lack it.

## Cost

The second sign cannot tell a disk from a failed link, so a link that fails for 20 s during an operation can cost the copy of a replica.

## Tests

`HungDiskOperationTest`, and the cases `operations.shrink_with_hung_disk` and `spare_with_hung_disk`. The cases
`failed_links.move_with_unconnected_follower` and `repair_with_unconnected_spare` hold too.
