# The clients of a move migrate over up to 60 s

**Problem.** [The fleet's table](../experiments/where-the-time-goes.md) showed that a new leader of a growth accepts 350 to 645 connections per second for six seconds, although
[its permits](gradual-migration.md) are for 150. Its commits then took 36 to 58 ms instead of 8. Also, 20 new leaders with 250 connections per second each put a handshake into 1.25% of
400,000 appends/s, so the handshake was the p99.

**A wrong guess.** I first blamed the permits: a client that one destination permits learns all 20 destinations. But the share of forwarded appends fell almost exactly as the deadline alone predicts
(62, 39, 24 and 14% at 9, 12, 15 and 18 s, against 65, 50, 35 and 20%). The deadline of 20 s counts from the first [wave](slow-start.md), while the load arrives with the last one, so the
clients that became due meanwhile connect together.

| Option | Assessment |
| --- | --- |
| Permits only for clients whose point in the period has come | A shrink needs no handshake, and would take 20 s instead of a few |
| Permits in the order of the clients' points | A redirected client asks nowhere, so each destination still permits different clients |
| 60 s for every handover | A retirement, a stop and the relief of a slow leader would take three times as long |
| 60 s for moves, and 20 s once the node is leaving | At that change, all clients between the two schedules would be due at once. An age that is computed from the current period can also fall, which would revive an ended forwarding and reorder a producer without sequences |
| **A clock that runs up to three times slower** | It is monotonic, and a change of its rate causes no burst. Up to 200 clients it is the real clock, as it is after a leadership transfer and on a leaving node |

**Numbers.** Two slices of 29 servers grew from 6 to 9 groups under 5,000 TLS clients, each once with either period, in opposite order. The commit "Add a switch for the period of a migration" has the switch. All four runs verified.

| Period | Slice | Peak connections/s | Worst 10 s p99: steady, growth, ms | Appends above 100 ms with a new connection |
| --- | --- | --- | --- | --- |
| 20 s | First | 413 | 82, 208 | 2,960 |
| 60 s | First | 261 | 99, 101 | 1,169 |
| 20 s | Second | 412 | 40, 183 | 8,530 |
| 60 s | Second | 1,042 | 227, 1,819 | 14,819 |

The last run had a new leader from which the host took 1.3 cores. Its delays made the clients refresh their routes, which ends any gradual migration. That is the growth's stall, and
has [its own fix](../experiments/where-the-time-goes.md). So one clean pair supports this change, and the figures of the whole release are the better evidence.

**Cost.** With 5,000 clients the previous leaders forward for about 35 s instead of 20, and so are relieved later. If one is killed in that time, its remaining clients see a failure. No operation waits for this.

**Tests.** `MigrationScenarioTest.manyClientsOfMoveAreRedirectedOverLongerPeriod`, `.manyClientsOfTransferAreRedirectedWithinTheShortPeriod` and `.shutdownAfterMoveRedirectsTheRemainingClientsEvenly`.
