# Two logs in one term

Found by a model-made test of the known limits, on real processes, together with [rolled-back voters](rolled-back-voters.md).

**How it showed.** A voter was rolled back to before an election, and then helped to elect another leader in the same term. The
first leader returned as a current voter with other records. Each change of leader switched the partition between two logs, with
the end offsets 111 and 31, and `status` showed no problem.

**Cause.** Log matching compares term and index, which identify an entry only while a term has one leader.

**Fix.** Each leader puts a random ID into the no-op that begins its term. Every `EntryId` has the ID of its term, so the existing
comparisons see it: of an append with the log, of a committed entry with a snapshot's term ends, and before the deletion of a replica.
Uncommitted entries of the other leader are truncated. A replica that has committed one is [exported](../../decisions/diverged-replicas.md). A
replica also refuses its vote to a log of the other leader, which could otherwise win by its length and make the majority diverge.
Both leaders have published the same leader epoch, so a diverged replica also ends the term, and the routes follow the next leader.

**Rejected.** An ID or a running checksum in each entry costs 8 bytes per entry in the WAL, and the checksum a pass over every byte.
Random term increments would exhaust the 31 bits of Kafka's leader epoch.

**Cost.** Format version 3: terms that begin before `upgrade finish` have no ID, and match as before. An append and its response
grow by 8 bytes. If both leaders of a term still lead when they meet, their nodes stop with `Two leaders in one term`, as before, and
detect the divergence after their restart.

**Tests.** `ReusedTermScenarioTest` runs every scenario of `DivergenceScenarioTest` with a reused term. The case
`old_disks.rollback_of_a_term` no longer gets that far, because the rolled-back voter does not vote.
