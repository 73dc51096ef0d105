# A restart under 5,000 TLS clients

**Problem.** When all servers of a fleet lost power and started 3 s later, appends stalled for 32 s. Leaders were back after 9 to 14 s, their handshakes then cost two to three
times as much as in a failover, and accept queues overflowed. The guess was that clients time out and begin again, so that a leader works on abandoned connections.

**Reproduction.** One node with `-XX:ActiveProcessorCount=4` on 3 CPUs and tmpfs, and `flotilla bench --clients 5000 --rate 8000 --partitions 100 --request-timeout 10s` with TLS and SCRAM
on 4 others. The node gets SIGKILL, and starts 3 s later. That stalled for 21 to 27 s. The machine, a virtual one with 32 Xeon CPUs, was busy with other work. Every run passed `verify`.

## Causes

The guess was wrong: the node accepted 5,019 connections for 5,000 clients in a run with a stall of 27 s. Timeouts were a consequence, and added a quarter in the worst run.

**1. The compiler's queue is quadratic.** 60% of the handshake loops' samples were in the interpreter, and a connection cost about 6 ms. The C1 thread used 13 to 22 CPU-s,
and 85% of its samples were in `CompilationPolicy::select_task`, which scans the whole queue for each method. The [eager compilation](jvm-warm-up.md) queues about 11,000 methods at once,
and a queued method cannot be compiled sooner. An idle node hides that.

| Option, one run each | C1, CPU-s | Listening after, s | Result |
| --- | --- | --- | --- |
| All classes at once (before) | 13 to 22 | 4.0 | Stall 21 to 27 s |
| No eager compilation | 2.6 | 3.1 | Clients were served within 7 s of listening, but an idle follower would stay in the interpreter |
| Wait for an idle C1 after every 32 classes | 3.7 | 5.4 | Stall 14.7 s. With 8 classes 6.6 s to listening, and with 128 the queue was long again |
| The same with five times the training's thresholds, or two C1 threads | 3.5, 4.9 | over 5.8, 5.5 | Only 1,600 methods fewer; the queue has one lock |
| Classes without a static initializer on another thread, paced; the others at once | over 8.6 | 3.8 | Stall 21.5 s: the others release most methods |
| **Both parts paced, 16 classes at a time** | 4.1 | 3.7 | Chosen |
| **The same with a wait before each deferred interface** | 4.4, 4.5 against 6.7, 5.9 | 4.9, 5.2 against 5.2, 5.1 | Chosen. Interfaces such as `Set` released 2,500 methods at once. On a quiet machine that cost nothing (2.8 s in both), so it was rejected at first |

Only classes without a static initializer can be initialized beside other threads without the risk of a deadlock, and only after all their supertypes. The first version also waited on nodes
that do not compile eagerly, which delayed their start by 0.4 to 0.8 s. The waits delay listening on a machine with one or two CPUs, where they save the most CPU time; that was not measured.

**2. The listener accepted one connection per iteration of its loop.** Netty's epoll transport continues to read if a read has filled its buffer, and for a listener compares the new descriptor with 1.
So the kernel's queue of 4,096 overflowed, and `HandshakeQueue` had nothing to order by address. A poll now accepts 64: overflows fell from 198 to 4,939 per run to 0.
A queued handshake no longer times out, because its client would only connect again, at the end of the queue.

**3. Bouncy Castle's provider.** Netty creates it to read any private key, which was 0.6 of the 0.85 s that loading the TLS files took. The JDK now reads PKCS #8, and Netty the other forms.

**4. The client library repeated refused connections for each producer,** 14,000 times per second and generator on the fleet. One attempt per node and 50 ms now stands for all producers of a client.
That relieves the network and the starting node's kernel, and does not affect stock clients.

## Result

0235b6f8 and dce91844 ran alternately, both with the load generator of 0235b6f8, so the client's change is not included. The machine's load average fell from 130 to 28 meanwhile, which favors the later runs.

| | Longest stall, s, with the 3 s of downtime | Overflows of the accept queue | C1, CPU-s in 24 s |
| --- | --- | --- | --- |
| Before | 36.0, 15.4, 18.2 | 8,660, 1,788, 2,183 | 8.4, 9.6, 12.6 |
| After | 18.7, 10.1, 9.2 | 0, 0, 0 | 3.9, 3.1, 2.6 |

The client's change alone cut the refused connections of a restart from about 1,100 to 50 per second, in runs with 5,000 and 3,000 clients.

## What stands in the way of 12 s

A slice of the fleet ran with only the first version of fix 1 and C2's priority, and still stalled for 33 s. The complete changes had not run on real machines when this was written.

- Its leaders led again 12 s after the start of the phase, of which 5 s passed before their processes started. A leader waits for the start of all its voters.
- A leader there has 3.4 usable cores, and its steady load takes 2.1 with the network's tunnel. The handshake loops got 0.55 to 0.8 cores, and 5,000 connections need 6 CPU-s or more.
- The backlog then drained at two to three times the offered rate.

Not built: handshake loops at the normal priority during a node's first 30 s. One local pair gave 22.8 against 24.0 s, but its generator was the limit.
A first burst of 2,700 methods remains in C1's queue, because the cache's own classes are initialized before `main`. It delays listening by 1 to 2 s.

## What did not help

**Touching the heap in the background.** `-XX:+AlwaysPreTouch` took 0.3 to 0.6 s on the fleet, and here 0.4 s or, when the host had to supply the 4 GiB first, 6 s. A thread that called
`madvise(MADV_POPULATE_WRITE)` in steps of 2 MiB saved the 0.4 s. In the slow case the other threads ran at a third of their speed meanwhile, and the node listened after 10 s instead of about 9.
Whether the mapping's lock or the host serialized them was not traced. Not kept; the commit "Touch the heap in the background" has it.
