# Warming up the JVM before it leads

**Problem.** A graceful stop stalled appends for 817 ms although the new leader was elected after 60 ms, and a killed
leader for 688 ms with an election after 150 ms. A CPU profile of the new leader's first 500 ms showed why. Half of
the samples of its client event loop, and 40% of those of its node thread, were in the interpreter. Both threads
linked lambdas and loaded classes, and the two compilers used as much CPU as they did. A follower has never run the
Kafka paths or a leader's, and its compiled Raft code assumes that it stays a follower.

**Options.**

1. *A throw-away cluster inside each starting node.* A prototype that was not kept cut stalls from 400-600 ms to
   150-250 ms this way. It needs private channels and a scratch disk in the server, and it trains on other channel
   classes than production uses. Not built.
2. *Train at build time.* JDK 25 stores method profiles in the ahead-of-time cache. `LoadTraining` runs three nodes in
   one JVM for 8 s, with both clients, moves and restarts, over real sockets. A node only reads the result.
3. *Compile before the first call.* `-XX:+AOTCompileEagerly` compiles a trained method once the classes that it refers
   to are initialized, so `ClassPreloader` initializes those that the training used.

**Numbers.** `scripts/failover --rate 20000` on 16 CPUs of a busy machine, one verified run each. Runs differ by
100 ms or more, so only the large steps are reliable. The longest stall in ms:

| Server | Load generator | Stopped | Killed | Silent |
| --- | --- | --- | --- | --- |
| ZGC, cache of a short training (before) | C2 | 817 | 688 | 759 |
| G1, huge pages, 2 | C2 | 360 | 452 | 905 |
| G1, huge pages, 2, compilers at nice 15 | C1 | 316 | 339 | 759 |
| G1, huge pages, 2 and 3, compilers at nice 15 | C2 | 299 | 439 | 675 |
| G1, huge pages, 2 and 3, compilers at nice 15 | C1 | 136 | 289 | 650 |
| G1, huge pages, 2 and 3 | C1 | 181 | 246 | 589 |
| ZGC, 2 and 3, compilers at nice 15 | C1 | 846 | 804 | 1,301 |

**Choice: 2 and 3,** with a cache that G1 writes and Shenandoah loads.

- ZGC gains nothing: in JDK 25 it cannot load heap objects from a cache, so it gets no linked classes or lambdas. Its
  heap is shared memory without huge pages, and a killed process closes its sockets only after its memory is freed:
  the next leader took over 150 to 200 ms after the signal, against 75 to 130 ms with huge pages.
- G1 cannot serve: its pauses had a median of 82 ms and a maximum of 387 ms in `scripts/mass-move`.
- The cost is 0.2 to 0.7 s before the node listens, and CPU in the background: an idle node used 9.9 s in its first
  half minute instead of 4.4 s. Ten nodes on a 2-core machine would compile for half a minute, so local clusters with as
  many nodes as cores, and the fault tests, pass `-XX:-AOTCompileEagerly`.

**What did not help.**

- A lower priority for the compiler threads made no measurable difference on 16 CPUs. [On 3 it does](#a-new-leader-with-5000-clients).
- `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` should prevent deoptimization at a change of role. With
  Shenandoah's barriers, C2 was still busy 50 s after the start, and the one run had a backlog of 25 s in its warm-up.

**The load generator had the same problem.** One JVM stands for 500 clients, and their first redirect deoptimized the
code of all of them: three C2 threads and the saturated event loop added about 150 ms (rows 4 and 5). Real clients
each pay a 500th of that load, so the scenarios and the demo run their load generator with C1 only.

## Nodes with TLS

**Problem.** The training had no TLS, so a secure node compiled its TLS paths under load, and discarded the trained code of Netty's pipeline at the first
`SslHandler`. A certificate rotation gave a p99 of 19 to 200 ms, although the files are read on their own thread.
`-Xlog:deoptimization=debug` in a secure season showed the cause: 48 to 135 traps in each serving node during the rotation, against at most 11 in the steady phase.
Most were class checks in `fireChannelReadComplete`, `directBuffer` and `ChannelOutboundBuffer`. The check of the new files ran a handshake between two `EmbeddedChannel`s,
whose classes the compiled pipeline had never seen. A node with three processors has one C2 thread, so the hottest methods then waited seconds for their code.

**Changes.**

- The check of the files drives two `SSLEngine`s directly.
- The training also runs with TLS, SCRAM, ACLs, 200 clients that reconnect at each restart, and a rotation.

| Option for the training | Result |
| --- | --- |
| One cache: a plaintext cluster, then a secure one ("Train one cache on a plaintext and a secure cluster") | A plaintext node needed 2.1 to 2.2 s of CPU to start instead of 1.6 to 1.8, and 20 MB more, because it initialized BoringSSL. The two trainings ran in sequence |
| **Two caches,** chosen by `--tls-cert` | Plaintext nodes are unchanged. The trainings run in parallel. The build has another 99 MB |

The training also replaces a node, copies between nodes and opens thousands of connections. With three nodes it never copied, and a node's first copy
linked classes and lambdas on the node thread for 15 to 25 ms.

## Compiling without speculation

**Problem.** In a short secure season, the C2 thread of each node used 17 to 34 s of CPU, and every operation caused 15 to 70 traps per node. Most were branches and
types that the profile lacked: a full write buffer, a new allocator chunk, the first vote request. No training covers them all, and each trap discards a
compilation unit with everything that it has inlined. Pauses were no cause: the longest safepoint of any node was 3.4 ms.

**Options.** Three TLS nodes with 3 processors each, 3,000 clients and 10,000 appends/s, on 8 CPUs of a busy machine, one run each. Then a rotation, and a kill of the leader.
The columns have the compiler threads' CPU seconds in all nodes, and their traps. The latencies of these runs were noise.

| Flags | At start-up | First 24 s of load | Rotation | 5 s after the kill | Traps: rotation, kill |
| --- | --- | --- | --- | --- | --- |
| The plaintext cache (before) | 37 | 28 | 1.4 | 5.6 | 92, 74 |
| The secure cache | 49 | 26 | 2.2 | 4.8 | 43, 58 |
| The same with less inlining: depth 5, 100 bytes | 37 | 12 | 0.8 | 3.8 | 34, 70 |
| Depth 3, 50 bytes | 31 | 9 | 0.6 | 2.5 | 29, 66 |
| **Depth 5, 100 bytes, and trap limits of 0** | 41 | 15 | 1.5 | 4.5 | **3, 6** |
| C1 only | 25 | 0 | 0 | 0.1 | 0, 0 |

Trap limits of 0 had failed before, because C2 then inlines the rare paths too. With less inlining it needs less time than with the defaults.
The training uses the same flags. With that cache, on 16 CPUs, the defaults needed 68, 36, 5.7 and 8.7 s and had 51 and 87 traps; the chosen flags needed 53, 16, 1.1 and 4.5 s and had 3 and 7.

**Cost.** None was measurable, but the machine was busy. Server CPU per append without the compilers, in µs, before and after the kill, one run each:

| Load | Defaults | Chosen flags |
| --- | --- | --- |
| 10,000/s, 3,000 clients | 111, 89 | 107, 88 |
| 60,000/s, 500 clients, with a backlog (verified) | 23, 16 | 23, 19 |
| 2,000/s of 16 KB, 50 clients (verified) | 788, 607 | 738, 593 |

The effect on the highest rate of a group was not measured. `-XX:PerMethodTrapLimit=100 -XX:PerBytecodeTrapLimit=4 -XX:MaxInlineLevel=15 -XX:FreqInlineSize=325 -XX:InlineSmallCode=2500`
in `FLOTILLA_JAVA_OPTIONS` restores the defaults.

## A new leader with 5,000 clients

**Problem.** On machines with 4 vCPUs, the successor of a failed leader compiled for 4 CPU-s while its clients connected, and the new leader of a growth for 11.
C2 had three times the weight of a handshake loop.

**Why methods stay at tier 2.** HotSpot's `CompilationPolicy` takes one step for a trained method when the last class of a recorded compilation is initialized: from the interpreter to tier 2,
or from there to C2. Mostly the classes of both compilations are complete before the first step has run, so the second never comes. About 9,400 methods get tier 2 and 1,100 C2.
The others wait for their first notification, at 2,048 calls, so 5,000 connections sent about 820 methods to C2. The training misses little: 340 methods, mostly lambdas, had no code, and C1 needed 0.2 s for them.

That work repays slowly. A compilation takes about 6 ms, a connection cost 0.76 ms at tier 2 and 0.69 ms after C2, and most of an append is system calls.

| Option | Result |
| --- | --- |
| **C2 at nice 10** | Stall of a killed leader 2.7 s against 3.6 s, one run each. C2 keeps 0.2 to 0.6 cores on a saturated node |
| C2 at nice 19, or `SCHED_IDLE` | A prototype with nice 19 gained a third. Not chosen: a preempted compiler thread can hold the queue's lock or delay a safepoint, and an unprivileged process cannot raise it again |
| **Notification at 65,536 calls** | C2 used 1.9 and 1.4 CPU-s in the successor's first 5 s, against 4.3 and 3.9. On real machines a new leader's C2 fell from 430 to 190 ms/s |
| At 16,384 calls | 3.2 CPU-s |
| Also ten times the thresholds of tier 4 | 0.7 CPU-s. Committed, and **reverted**: see below |
| `-XX:+SkipTier2IfPossible` | Not run. A queued method stays in the interpreter, so a restarted leader would wait for all of C2's work |
| Queue the methods through the WhiteBox API, or warm an idle node with a cluster in its own JVM | Not built: a test interface on the boot class path, or a second server with its own files. Warming followers from outside had gained as much as the priority |

**The thresholds of tier 4 cost a fifth of a leader's CPU, for good.** The first comparison had 8,000 appends/s, where a difference of 5% passed as noise. Real machines showed it, and then 50,000 appends/s:
the client loops and the node thread used 12.0 and 11.9 CPU-s per 5 s against 10.3 and 9.7, with an idle C2. The probable cause is that a profile counts as mature from a fifth of `Tier4InvocationThreshold`,
so C2 ignored the trained ones. `-XX:ProfileMaturityPercentage=2` seemed to remove the cost, and with it the gain; those runs were disturbed.

**Result.** 0235b6f8 and dce91844 ran alternately on a busy machine, with the former's generator: SIGKILL of a leader with 5,000 TLS clients and 8,000 appends/s, and a successor on 3 CPUs.
C2 used 2.3, 2.1 and 1.8 CPU-s in 5 s before, and 1.7, 1.6 and 1.2 after. The longest stalls were 4.3, 3.3 and 2.5 s before, and 3.6, 3.7 and 1.6 s after, which is no reliable gain. All runs passed `verify`.
The old version's C2 figure omits threads that had exited; with all of them it was about 4 s.

**Cost of the later notification.** Two nodes ran at the same time on the same CPUs, with 1,000 clients and 5,000 appends/s each, since alternating runs differed more than the flags.
In the first 30 s the client loops and the node thread used 14.1 CPU-s against 13.1, and in the next 40 s 17.5 against 17.5. On real machines the steady leaders used as much as before.

[A restart](restart-under-load.md) has the cost of the eager compilation itself.

## The descriptor table

Linux doubles a process's descriptor table at 256, 512, 1,024 and so on. In a process with several threads, the call that needs the new table waits for an RCU grace
period, which took 28 to 31 ms here. A new leader with 3,000 clients passes that four times, and the node thread waits too if it connects or opens a file then.
The launcher opens and closes a high descriptor while it is still one thread. That costs at most 1 MiB of kernel memory.
