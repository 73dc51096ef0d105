# kafkajs lost records in a move between two groups of one leader

**Found by** a model-made test of stock clients on real processes: 1, 4 and 2 acknowledged records in three runs of 40 moves.

**Cause.** An append that was proposed behind the seal was held as refused, and a later one as new. At the activation on the same node, the
router redirected the first and stored the second. The [forwarder](kafkajs-loses-records-in-moves.md) then failed the first to keep the order,
and kafkajs can lose records on any error.

**Fix.** The held forwarded appends of a partition leave together, the refused ones first, and all are either proposed or redirected. If
one is overtaken nevertheless, it is repeated, since the client's own retry would be out of order too. That takes an append that is on its
way between two nodes while an earlier one is refused and the partition is activated.

**Not built.** One append in flight per partition would exclude this, but would limit a pipelining client to one batch per commit.

**Tests.** `MoveWithinNodeTest`, and the case `forwarded_appends.kafkajs_move_between_groups_of_one_leader`.
