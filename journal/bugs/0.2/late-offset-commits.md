# A retransmitted commit replaced a later one

Found by a model-made test of clients, with a stock Java consumer and no failure of a node.

Packets from the consumer were dropped for 8.5 s. `commitSync(100)` succeeded on a new connection, and so did `commitSync(200)`. The
kernel then retransmitted the first request on the connection that the client had closed, and the group's offset became 100. The member and
the generation were still valid, and nothing else was checked.

A commit now runs only if its sender still waits, by the [check of administrative requests](late-admin-requests.md). That also covers commits
without a member, and needs no state that a new coordinator would lack, as an order of each member's connections would. A failed check
is answered with `COORDINATOR_LOAD_IN_PROGRESS`, which clients retry.

**Cost.** A commit waits for the client's TCP acknowledgment of a probe, which Linux can delay by 40 ms. A response of the last 500 ms takes the
probe's role, so commits in quick succession do not wait. A commit whose sender closes the connection without waiting for the answer
can be dropped.

**A regression of the first version,** found by a model-made test of the fix. Each commit waited for the acknowledgment of the previous
response, which the client's kernel delays until its next send. A consumer that committed each record asynchronously got one answer per send,
accumulated 17,000 commits and lost its assignment after 58 s. One acknowledgment now serves the commits of the next 250 ms, while the
connection stays established. That is well below any request timeout, after which a client would give up the connection.

The same test found that the commits of 16 unreachable consumers held the node's request budget for 30 s, and with it the larger requests of
all other clients. The wait for an acknowledgment now fails after 2 s.

Tests: `LateGroupRequestTest`, the cases of `frequent_commits`, and `shared_budgets.commits_of_unreachable_consumers`.
