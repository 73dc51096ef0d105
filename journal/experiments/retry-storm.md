# Retries kept an overloaded leader overloaded

**Problem.** In the first season at 400,000 appends/s (182 machines, 5,000 clients), the group with the busiest
partition was offered about 28,000 appends/s, more than its machine's network carries. It did not level off at its
capacity: it acknowledged almost nothing, also after a `rebalance`. Four million appends ended with an unknown
outcome. The histories verified.

**How I knew.** The leader's machine had received 15.8 GB since it booted, earlier runs included, while the node
had counted 0.3 GB of appends. The kernel had accepted 580,000 connections, and 13,505 were in `CLOSE-WAIT`. The
mean append took 4 s in the server. Each client gave up after 1 s of silence, reconnected and sent its whole backlog
again. The server keeps a half-closed connection until its requests are answered, so the abandoned ones filled
`--max-connections` (15,000), and it refused the new ones.

**Options.**

1. A long request timeout. With 10 s, and a `rebalance` during the warm-up, the same load was acknowledged
   completely, at a p99 of 1.5 s. The two changes were measured only together. The stall after a silent
   failure was 1.24 s with that timeout (at 200,000/s), because the light client leaves a node as soon as
   Metadata names another leader.
2. Double the timeout of a connection's successor, up to 16 times, while the silent node stays the leader, and
   reset it when an idle connection gets a quick answer. This keeps the quick detection of a broken connection.
3. Drop the queued requests of a half-closed connection in the server. It would help stock clients too, but a client
   may legitimately close its side and then read its responses. Not built.

**Choice: 2.** Its unit test has a leader that is slower than the timeout. It was not run under the overload above.
Stock clients with `request.timeout.ms=1000` have no such backoff, so the server [refuses their appends early](../bugs/0.2/recovery-after-surge.md).

**Wrong guess.** I expected the hot group to degrade gradually, since four groups had held 20,000 appends/s each at a
p99 of 45 ms. That was with 6 client machines; with 60, the bare network has a p99 of 270 ms at 18,300 requests/s.
