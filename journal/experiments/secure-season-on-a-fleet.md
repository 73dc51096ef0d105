# The secure season at 400,000 appends/s on separate machines

**Question,** written before the run. Does the season from 40 groups to 60 and back, with a lost leader machine and a replacement, finish at 400,000 appends/s
with 5,000 TLS clients, and which phase has the worst p99 beside the network's own?

**Why one machine cannot answer it.** On 32 cores, a learner is promoted in a group at 60,000 appends/s, and `scripts/fleet` runs the whole scenario with TLS at 1,000/s.
The full rate needs about 100 cores for the servers alone, and 200,000 to 300,000 TLS connections, where one process can open 20,000 files.

**Smallest cluster.** 182 servers, for 60 groups and two spare nodes, 50 generators and a driver.

## Result

**It finishes.** The build was that of "Poll each librdkafka producer on its own thread", with the commands of docs/development/measurements.md, on machines with 4 vCPUs in three zones.
`scripts/network-probe.c` at 400,000 requests/s from 50 machines to 60 had a p50 of 1.6 to 2.3 ms and a p99 of 18 to 24 ms on the five clients that I read. Cores are the median and the maximum.
The rate of a phase is low by one partial second.

**First run.** The driver failed before the replacement: it looked for a node without replicas, and the catalog's two additional voters had taken both spare nodes.
The local rehearsal had 11 nodes, and so three voters. All 54,628,464 appends were verified. The rebalance before the first phase stalled one generator's appends for 6.0 s.

| phase | s | appends/s | p50 ms | p99 ms | worst 10 s p99 | max ms | errors | send delay p99 ms | tail p99 ms | handoff ms | operation ms | MB | plan s | status s | appends/s per used core | catalog leader cores | node cores | server machine cores | generator cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| baseline | 16 | 387848 | 10.56 | 61.70 | 72.70 | 370.44 | 0 | 5.31 | 8912.90 | None | None | 0 | None | 0.24 | 6859 | 0.28 | 0.23 / 1.07 | 0.54 / 2.87 | 1.74 / 2.32 |
| grow | 26 | 391850 | 12.48 | 434.18 | 1744.89 | 6802.89 | 0 | 187.39 | 4358.14 | 6717 | 23153 | 4447 | 0.21 | 0.10 | 3610 | 0.70 | 0.45 / 1.57 | 0.92 / 2.81 | 2.09 / 2.62 |
| grown | 16 | 387140 | 8.77 | 71.17 | 70.66 | 584.19 | 0 | 7.10 | 104.96 | None | None | 0 | None | 0.10 | 4905 | 0.82 | 0.30 / 1.59 | 0.76 / 2.93 | 2.00 / 2.47 |
| failure | 16 | 386846 | 9.54 | 145.41 | 191.49 | 3649.25 | 0 | 19.45 | 254.97 | None | None | 0 | None | 0.04 | 4782 | 0.72 | 0.31 / 1.22 | 0.75 / 2.73 | 2.08 / 2.49 |
| replace | 16 | 387840 | 9.54 | 137.22 | 169.98 | 3001.24 | 0 | 16.00 | 248.83 | None | None | 0 | None | 0.05 | 4895 | 0.31 | 0.31 / 1.29 | 0.76 / 2.70 | 2.02 / 2.39 |

**Second run,** on the same machines. All 92,302,984 appends were verified, and none had an error.

| phase | s | appends/s | p50 ms | p99 ms | worst 10 s p99 | max ms | errors | send delay p99 ms | tail p99 ms | handoff ms | operation ms | MB | plan s | status s | appends/s per used core | catalog leader cores | node cores | server machine cores | generator cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| baseline | 16 | 386787 | 10.88 | 68.09 | 69.63 | 272.70 | 0 | 8.00 | 8355.84 | None | None | 0 | None | 0.05 | 6641 | 0.27 | 0.26 / 0.91 | 0.61 / 2.58 | 1.75 / 2.18 |
| grow | 33 | 393332 | 12.67 | 246.78 | 354.30 | 2208.09 | 0 | 53.50 | 2310.14 | 6860 | 30474 | 3692 | 0.20 | 0.07 | 3787 | 0.68 | 0.42 / 1.44 | 0.88 / 2.67 | 2.07 / 2.51 |
| grown | 16 | 387587 | 8.83 | 97.28 | 118.27 | 809.85 | 0 | 13.95 | 4554.75 | None | None | 0 | None | 0.04 | 4859 | 0.39 | 0.31 / 1.32 | 0.76 / 2.55 | 1.99 / 2.42 |
| failure | 16 | 387473 | 9.09 | 68.09 | 86.02 | 3384.72 | 0 | 7.62 | 493.57 | None | None | 0 | None | 0.09 | 4889 | 0.36 | 0.32 / 0.93 | 0.77 / 2.57 | 1.99 / 2.38 |
| replace | 16 | 387099 | 9.60 | 174.08 | 292.86 | 2223.80 | 0 | 44.80 | 242.69 | 26 | 10916 | 453 | 0.03 | 0.11 | 4869 | 0.44 | 0.31 / 1.14 | 0.75 / 2.55 | 1.97 / 2.36 |
| retire-catalog | 16 | 386675 | 9.02 | 54.27 | 57.09 | 406.30 | 0 | 6.78 | 82.94 | 25 | 4465 | 444 | 0.03 | 0.04 | 4938 | 0.47 | 0.30 / 1.09 | 0.76 / 2.55 | 1.97 / 2.39 |
| shrink | 67 | 397004 | 14.72 | 219.13 | 970.75 | 7595.30 | 0 | 21.63 | 2179.07 | 8993 | 65186 | 9903 | 0.16 | 0.09 | 5468 | 0.40 | 0.29 / 1.07 | 0.68 / 2.67 | 1.91 / 2.37 |
| shrunk | 16 | 388031 | 15.55 | 162.81 | 158.72 | 4204.88 | 0 | 17.66 | 6782.98 | None | None | 0 | None | 0.06 | 6577 | 0.29 | 0.23 / 1.19 | 0.56 / 2.64 | 1.87 / 2.44 |

## What it shows, and what it does not

- The goals of 1.5 times the steady p99 and no stall of 2 s are missed in the growth, the replacement and the shrink, and the stall also in the failure.
- No server process used more than 1.6 cores, but the busiest machine used 2.6 to 2.9, with its network tunnel. The busiest partition alone has 18,300 appends/s and three times as many tail reads.
- The generators' send delay had a p99 of 187 and 54 ms in the two growths, so part of that phase's tail is theirs. Each opens 2,000 new TLS connections then.
- The catalog marked a node `degraded` and cleared the mark again about five times (26 lines each on its voters). Each can move a leadership, and with it 5,000 clients.
- Tail readers were 8 s behind in both steady phases, which followed the first rebalance. They recovered during the growth.
- **The causes of the stalls are not known.** No trace was taken, and the report has no figure per group.

## Release 0.1

120 servers in 40 groups, 4,000 partitions, Zipf 0.8, 5,000 clients on 60 machines, three tail readers
per partition and one history reader. The 62 further servers had joined before the load began. The
clients' request timeout was 10 s ([why](retry-storm.md)). The commit was 2582efc.

**At 200,000 appends/s,** all 29,962,232 appends were acknowledged.
Members copied 24 and 39 MB/s over these short operations. Used cores are the CPU time of all 182 server processes, without
the tunnel's.

**At 400,000 appends/s,** all 97,750,004 appends were acknowledged, but **the season did not finish.** The
median was 17 to 27 ms and the p99 0.7 to 2.4 s, and some tail readers fell 210 s behind. The growth stalled appends
for up to 6.7 s, and the busiest group's learner [was never promoted](performance-goals.md#the-season-at-400000-appendss).

## After the fixes of the stalls

**Question,** written before the run. Runs on one machine with stalling links found five causes of stalls in a migration. Were those the fleet's, and what does the new stall report attribute the rest to?
One machine cannot show that, for the reasons above, and the cluster is the same.

**Result: it verified (84,544,892 appends), and was worse.** The build was that of "Record the run of 1,000 nodes, and report the catalog's terms in a fleet". The hosts took 60 to 80 of the 932 cores.
The network alone had a p99 of 13 ms on the median generator, and up to 82 ms; the probe did not end on two.

| phase | s | appends/s | p50 ms | p99 ms | worst 10 s p99 | max ms | errors | send delay p99 ms | tail p99 ms | handoff ms | operation ms | MB | plan s | status s | catalog terms | appends/s per used core | catalog leader cores | node cores | server machine cores | generator cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| baseline | 16 | 386462 | 12.73 | 157.69 | 171.01 | 643.04 | 0 | 29.70 | 35651.58 | None | None | 0 | None | 0.04 | 0 | 6733 | 0.21 | 0.25 / 1.14 | 0.57 / 2.92 | 1.68 / 2.05 |
| grow | 32 | 394138 | 14.40 | 309.25 | 1335.30 | 3700.23 | 0 | 104.96 | 27918.33 | 6858 | 30440 | 4270 | 0.16 | 0.07 | 0 | 3825 | 0.70 | 0.41 / 1.41 | 0.88 / 2.87 | 2.04 / 2.37 |
| grown | 16 | 389402 | 11.26 | 117.25 | 143.36 | 685.97 | 0 | 22.02 | 26607.62 | None | None | 0 | None | 0.06 | 0 | 5003 | 0.37 | 0.31 / 1.05 | 0.75 / 2.77 | 1.89 / 2.22 |
| failure | 16 | 386976 | 11.90 | 216.06 | 301.06 | 6498.57 | 0 | 17.41 | 34865.15 | None | None | 0 | None | 0.06 | 0 | 4953 | 0.40 | 0.30 / 1.06 | 0.73 / 2.79 | 1.96 / 2.27 |
| replace | 16 | 387977 | 10.94 | 156.67 | 179.20 | 5994.03 | 0 | 9.66 | 36962.30 | 23 | 10036 | 485 | 0.03 | 0.04 | 0 | 4865 | 0.34 | 0.32 / 1.26 | 0.79 / 2.90 | 1.97 / 2.30 |
| retire-catalog | 16 | 388208 | 10.18 | 149.50 | 164.86 | 672.00 | 0 | 7.46 | 44040.19 | 28 | 5912 | 471 | 0.04 | 0.06 | 1 | 4968 | 0.55 | 0.31 / 1.14 | 0.77 / 2.79 | 1.93 / 2.34 |
| shrink | 40 | 394742 | 17.28 | 712.70 | 2179.07 | 7952.09 | 0 | 6.82 | 44040.19 | 8026 | 38121 | 10469 | 0.20 | 0.11 | 2 | 4938 | 0.55 | 0.32 / 1.11 | 0.76 / 2.80 | 1.84 / 2.13 |
| shrunk | 16 | 386016 | 14.91 | 212.99 | 207.87 | 1150.14 | 0 | 7.93 | 22937.60 | None | None | 0 | None | 0.06 | 0 | 6678 | 0.40 | 0.22 / 1.12 | 0.54 / 2.79 | 1.87 / 2.26 |

Most slow appends only waited for a response from a few busy leaders, without a reconnection or an election. The exception was a new leader that 5,000 TLS clients reached at once, in 4 to 6 s.
Runs on one machine then found two causes in the server: the append window throttled a busy leader whose links had jitter, and a Fetch response of at most 896 KiB kept the tail readers of the busiest partition behind.

**Question for a further run,** written before it: do those two fixes remove the stalls and the readers' lag at the full rate? The jitter of one machine's links was a guess at the fleet's.

**Result: the readers' lag is gone, the shrink is better, and stalls of seconds remain.** The build was that of "Record the fleet's season with the stall report", on a third set of machines. All 79,201,125 appends were verified.
The probe of the network did not end within its timeout of 9 s. Each build ran once, so only the readers' gain, from tens of seconds to 0.2 s in the steady phase, clearly exceeds the differences between the sets of machines.

| phase | s | appends/s | p50 ms | p99 ms | worst 10 s p99 | max ms | errors | send delay p99 ms | tail p99 ms | handoff ms | operation ms | MB | plan s | status s | catalog terms | appends/s per used core | catalog leader cores | node cores | server machine cores | generator cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| baseline | 16 | 387095 | 12.41 | 103.94 | 116.73 | 503.22 | 0 | 7.29 | 199.68 | None | None | 0 | None | 0.03 | 0 | 6578 | 0.25 | 0.25 / 0.92 | 0.56 / 2.65 | 1.76 / 2.18 |
| grow | 29 | 393085 | 14.14 | 237.57 | 444.42 | 3628.17 | 0 | 12.29 | 370.69 | 6894 | 27306 | 3723 | 0.19 | 0.07 | 0 | 3699 | 0.68 | 0.43 / 1.62 | 0.89 / 2.74 | 2.06 / 2.48 |
| grown | 16 | 387200 | 9.92 | 74.24 | 74.75 | 259.51 | 0 | 8.16 | 120.32 | None | None | 0 | None | 0.05 | 0 | 4917 | 0.36 | 0.31 / 0.93 | 0.74 / 2.63 | 1.94 / 2.47 |
| failure | 19 | 389641 | 10.88 | 157.69 | 276.48 | 6053.78 | 0 | 10.43 | 333.82 | None | None | 0 | None | 0.06 | 0 | 4994 | 0.32 | 0.31 / 0.92 | 0.78 / 2.52 | 1.94 / 2.38 |
| replace | 16 | 388180 | 10.69 | 712.70 | 1089.54 | 10327.32 | 0 | 5.41 | 3915.78 | 21 | 9393 | 445 | 0.03 | 0.05 | 0 | 4818 | 0.41 | 0.32 / 1.63 | 0.79 / 3.01 | 1.99 / 2.46 |
| retire-catalog | 16 | 384358 | 10.11 | 124.93 | 161.79 | 6289.74 | 0 | 7.52 | 258.05 | 29 | 5121 | 443 | 0.04 | 0.15 | 1 | 4758 | 0.94 | 0.31 / 1.47 | 0.77 / 2.76 | 2.00 / 2.29 |
| shrink | 35 | 394015 | 15.55 | 165.89 | 226.30 | 1752.53 | 0 | 15.10 | 417.79 | 8172 | 33240 | 9884 | 0.35 | 0.17 | 2 | 4741 | 0.76 | 0.34 / 1.13 | 0.78 / 2.87 | 1.93 / 2.31 |
| shrunk | 16 | 387334 | 14.21 | 84.99 | 94.21 | 392.67 | 0 | 5.92 | 182.27 | None | None | 0 | None | 0.06 | 0 | 6684 | 0.39 | 0.23 / 1.05 | 0.52 / 2.81 | 1.89 / 2.30 |

- **Both stalls above 6 s were reconnections.** After the destroyed machine, and after clients had given up on a slow leader that was then marked `degraded`, the slowest appends got their connection to the new leader 5.4 to 5.6 s after the failure of the old one.
  That is about 900 TLS and SCRAM handshakes per second on 4 vCPUs, beside the appends. Gradual migration cannot help a client that has lost its connection.
  Not built: session tickets that are valid on every node, which would save the signature; and clients that connect to the followers in advance, which stock clients do not.
- **The growth's 3.6 s** were responses of one new leader, after the connections were open. The cause is not known.
- In the steady phase, three leaders had half of the slow appends. The busiest machine used 2.7 of 4 cores, and the hosts took up to 2.5 from one machine for a second.
