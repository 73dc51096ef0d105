# A leader without progress kept leading

Found by model-made tests of disk, network and logging faults on real processes.

**Symptom.** A group with two healthy voters served nothing, mostly with "No problems", while its leader had a hung segment write, hung
reads, no free inodes, a link that lost large packets, or a blocked log pipe.

**Cause.** Only a pending WAL write or silent voters ended a leadership. A leader that holds back appends has no pending write, and
heartbeats are small and have their own connection. Logging wrote to standard error on the caller's thread.

**Fix.**

- `StallTracker` samples at every flush whether the host can store entries and read. After 5 s without one good sample, the leader transfers.
- `CommitMonitor` sends `TimeoutNow` after 5 s without a commit, to a voter that can win without the leader's vote. That is an ordinary
  election, so safety does not depend on it. The timeout doubles with each such loss, so a slow link still commits a large entry.
- The leader never steps down by this rule. A voter that has been blocked for 1 s ignores `TimeoutNow` until 1 s after the block, so
  overloaded followers, or a stall of all nodes, cause no election.
- Nodes report the cause from format version 3 on. `status` lists it, and the balancer avoids the node.
- `StandardErrorAppender` writes on its own thread. Logback's `AsyncAppender` would lose the last lines at a halt, and drop audit lines.

**Cost.** Such a fault stalls the group for 5 s. A node that still loses large packets can be made a leader again after 10 minutes. A log
line costs a thread switch. A client event loop that hangs for a reason other than logging is not detected.

**Tests.** `LeaderProgressTest`, `StandardErrorAppenderTest`, and the cases `stalled_leaders`.
