# An extension was acknowledged that a group's majority had missed

**Found by** a model-made case for a limit of [the fix for a cut-off pair](partition-count-of-cut-off-pair.md).

**Symptom.** Two of a group's three nodes were cut off during `topic extend`. kafkajs then got the former count from one, and reported success for a record of the
new partition without sending it.

**Cause.** Those nodes cannot tell the cut from an outage of the catalog, in which they must give routes. A node with a leader of any group is not isolated, so
this holds for every topic, whichever group owns it.

**Fix.** The node that takes the extension asks all nodes for their topology version (`TopologyBarrier`).

| Step | Condition | Otherwise, after 15 s |
| --- | --- | --- |
| Send it to the catalog | At least half of the voters of every group answer | Unavailable, and nothing has changed |
| Answer it, or a request for the present count | At least half of the voters of every group have the new topics. One other node has had 2 s to lose its recent view, and several 5 s to count as isolated | Unavailable |

**Cost.** No topic can be extended while any group lacks a majority that the asked node reaches. An extension takes 5 s instead of 2 s while several nodes do not answer,
and at least two small calls to each node. No format or message changes.

**Still open.** A cut-off node gives its stored count to admin tools, which [must show an outage](outdated-partition-count.md), and in a list of all topics for kafka-python,
which [takes an error for an absent topic](empty-topic-list.md). Waiting for every node would close this, but one stopped node would then block every extension.
`cut_off_nodes.partition_count_in_listing` is expected to fail.

**Tests.** The three tests of `ViewRecencyScenarioTest` that cut off two nodes failed before. The case `cut_off_nodes.partition_count_at_owner` required the extension to succeed
during the cut. It now also accepts a refusal, if the count is unchanged, the pair still serves the topic, and the extension succeeds after the repair.
`partition_count_at_other_group` does the same for a group that does not own the topic.
