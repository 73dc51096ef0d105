# Where the slow appends of a season wait

**Method.** An instrumented build, which is not on main. The server returned four timestamps of each append in the unused log start offset of the Produce response. The generator added its own,
and wrote a quarter of the appends over 6 ms to a file. The nodes logged slow WAL writes, frames, node-thread tasks with their stacks, `syncfs` calls, safepoints and compilations, and a script sampled
each thread's CPU and run-queue time. Every run verified, and each figure is from one run.

**A wrong turn.** The script first counted seconds from the start of the load, and the report from the end of the warm-up. So the first runs on an idle machine showed the cold JVMs of the warm-up
as the cause of each slow second, and a commit time of 100 ms that nothing explained. Only their totals are used here.

## Findings

Six to nine TLS nodes with three processors each, 2,000 partitions and 16,000 appends/s, on 16 CPUs and the disk of a busy machine. The p99 of the worst 10 s was 34 ms.

| Cause | Evidence |
| --- | --- |
| The first `syncfs` of a copy | The two worst seconds, with a p99 of 58 and 65 ms. It took 68 to 116 ms, later ones 2 to 35, and every WAL write on the disk waited 25 to 44 ms. Segments bypass the page cache, so it probably wrote the pages of other programs |
| The planner | 30 ms on the node thread of the catalog's leader, which also led a group; 20 to 53 ms on an idle machine. It has left that thread since |
| A new leader's cold code | See below |
| First calls of a record's `toString` in log statements | 7 to 17 ms on the node thread, once per statement and process |
| A redirect | A median of 1.6 ms for the refusal, 6.2 ms for the connection and 2.6 ms for the append, among those over 6 ms |
| Pauses, the hold between seal and activation | No safepoint exceeded 4 ms, and forwarded appends were 6% of those over 8 ms |

In the reference run on an idle machine, 40% of the appends over 8 ms waited for their connection, 23% for the commit and 17% for a forwarding. At 150 redirects per second and destination, 0.75 to 1.5% of
its appends contain a handshake, so the p99 of a migration cannot be much below that cost.

The default size has one client event loop per node, and little reserve: with C1 only, its p99 was 45 to 72 ms also in phases without an operation. Its two other runs had 84 and 299 s of steal, and a worst p99 of 119 and 387 ms.

## An idle node compiles only a part of the trained code

An idle node had about 10,600 methods at tier 2 and fewer than 1,100 at tier 4. When it became a leader, C2 compiled another 1,000 to 1,600, most of them directly from tier 2, so their profiles had been there all along.
The compilers of three new nodes used 2.5 to 3.8 cores for five seconds, and the new leader's node thread was as busy with a fraction of the load as the others were with theirs.

The source of JDK 25 (`CompilationPolicy::maybe_compile_early`) suggests why. The initialization of a method's last dependency requests tier 2, and tier 4 is requested only if that has finished by the time of a later
initialization. `ClassPreloader` initializes all classes within two seconds, while C1 needs over ten.

A lone idle node on a busy machine, with a cache from lower tier-4 thresholds:

| Option | Tier 2 | Tier 4 after 60 s |
| --- | --- | --- |
| Default | 9,668 | 538 |
| Preloading the JDK's and the libraries' classes too | 10,810 | 643 |
| `-XX:+SkipTier2IfPossible` | 6,789 | 3,265 |
| Both | 7,582 | 3,690 |

The flag has a cost: a method that waits for C2 stays interpreted, so a node that gets load right after its start is slower for longer.

In a small season on the busy machine (three to six nodes, 12,000 appends/s), one run each:

| | C2 compilations: before the growth, from it on | Compilers' CPU, s: before, from it on | Growth: p99 / maximum, ms |
| --- | --- | --- | --- |
| Default | 9,292, 4,211 | 114, 29 | 26 / 69 |
| `-XX:+SkipTier2IfPossible` | 19,776, 1,892 | 143, 18 | 60 / 134, with a `syncfs` of 125 ms |

It halves the compilations during the operations, but these runs show no gain in latency. The flag is not set until alternating runs on an idle machine show one, also with `--no-prestart-nodes`.
