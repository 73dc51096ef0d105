# The launcher and local clusters

## Running from a checkout that changes

A local cluster outlives the command that started it, and the next command may rebuild. A JVM opens
jars lazily, so replacing one under a running node can crash it minutes later.

- **Run from `target/`:** rejected for that reason, without trying it.
- **Build in the checkout and copy the jars:** the integration tests call the launcher during
  `mvn verify`, so two Maven runs would write the same `target/` directories.
- **Chosen:** copy `pom.xml` and `src/main` to a workspace, build there, and publish the jars as
  `.build/CHECKSUM`. A process holds a shared `flock` on its build, and the next build deletes the
  unlocked ones. The checksum is of contents, so it needs no `.git` and ignores modification times.

The cost is that every rebuild is a full one: 17 to 20 s on 32 shared cores. Training the
caches on a real node, which came later, adds to that (47 s in all, at a load average of 67).

## Start-up time

`flotilla status` against a closed port takes 0.44 to 0.55 s (32 cores, load average 7 to 10) with
C1, the serial collector and an ahead-of-time cache. I expected about 0.2 s. The class loading log
shows the JVM in `Main` at 0.1 s and picocli busy until 0.46 s: its classes load from the jar and
not from the cache, probably because of their old class file version. Another parser would save
that time; it is not on a critical path, so picocli stays.

The server has a second cache, because a cache depends on the collector. A node used 5.0 to 5.8 s of
CPU until its cluster was writable, against 6.5 to 8.2 s with `-XX:AOTMode=off` (two alternating
runs of three nodes, load average near 67). That flag also disables the JDK's default archive, so
the gain of our cache alone is smaller. Another 1.4 s is kernel time before `main`, probably ZGC
committing the initial heap.

## The demo on two cores

Two demos ran at once, each pinned to two cores of a machine with a load average of 43, at 1,000
appends/s. One run each, so only the direction is reliable.

| Compilers | Wall time | Steady p99 | Longest stall | p99 of the last phase |
| --- | --- | --- | --- | --- |
| C1 and C2 | 190 s | 1,253 ms | 7.3 s | 8.6 ms |
| C1 only | 123 s | 36 ms | 2.2 s | 31 ms |

C2 wins in the end, but its compilation takes most of the demo. On at most 4 cores the demo's nodes
therefore use C1 only. `server` and `local` always keep C2.

## Skipping a frozen address

A short timeout for each address would skip a frozen node within a second, but would also fail on a
node that is only slow. Instead, liveness probes overlap: the second starts after 200 ms, the others
25 ms apart, and the first answer wins. The request goes only to the winner, and the probes repeat
every 400 ms while it is unanswered. Requests carry an ID, so sending one again is safe.

The first version failed on the first overloaded cluster: every live node lost a probe race while it
encoded its response, and the command reported that no node answers. An abandoned request is now
retried, and the probe interval doubles each time.

## Is that process still our node?

A PID file is not enough: PIDs are reused, a killed process stays as a zombie where PID 1 does not
reap it, and for a moment after `kill -9` it still holds its ports. The PID file therefore has the
start time from `/proc/PID/stat`, and a process with a pending SIGKILL is reported as stopped but is
waited for before its ports are used again.

## Streaming with `append` and `read`

`scripts/cli-speed`, a file of 1 GB, 6 nodes on one disk and 16 vCPUs of a machine that other work kept busy (load average
above 60). One run per row, in MB/s. The version before the first row was not measured.

| Version | `append`, 100 / 500 bytes | `read`, 100 / 500 bytes | Peak resident memory |
| --- | --- | --- | --- |
| The optimizing compiler, and one handoff between threads per block of lines | 81 / 113 | 102 / 133 | 720 MB |
| With `-Xmn64m` (kept) | 81 / 124 | 104 / 134 | 323 MB |
| With one submission to the producer per block (not kept; load average up to 118) | 82 / 124 | 111 / 80 | 320 MB |

The guess that the producer's per-record queue and semaphore limit 100-byte lines was not confirmed. They miss the goal of
100 MB/s, and the limit is not located.

## A signed jar in the start-up cache

With TLS, every command took 0.2 s longer, and a third of them exceeded the goal of 1 s. The training ran `--help`, which
loaded the certificate authority, so the cache linked that class in every command. Linking loads two of Bouncy Castle's
exception classes, and loading from a signed jar verifies its signature. The training now avoids the class:
`status --help` fell from 0.66 to 0.76 s to 0.48 to 0.54 s.
