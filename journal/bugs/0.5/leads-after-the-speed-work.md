# Leads after the speed work (not examined)

Models that tested or wrote these changes noted the following. None has been shown to repeat.

- One simulator seed of 150 reported "Late request has undone a later one: retentionBytes" on a branch with a changed workload. That seed, 137, passes on the merged code, whose schedule differs.
- `mirrors.group_moves_to_standby` once consumed 63,706 records too many, on a machine with a load above 100 whose source had elections for 34 s.
- On such a machine, a secure season and a test with delayed links each stalled for 22 s, and a move of 395 MB in the audit took over 60 s.
- Other nodes take a planned transfer for a failover. A proxy that stops then redirects at once, which could give librdkafka an error.
- The client library of 0.4 ignores the hint of an acknowledgment, so a stop may not wait for it.
- The waits for C1 at the start have a limit of 2 s each, and none in all.
- With two leader kills, a cleaner on full disks once freed nothing for 50 s. A kafka-python member twice had no assignment for 30 s after a deletion and a mirror.

**Examined, and no bug:** a queued TLS handshake has no timeout [by design](../../experiments/restart-under-load.md). The queue starts one handshake per poll and serves every address in turn,
the connection limits bound its length, a client that disconnects leaves it, and the timeout of the authentication begins at the start. `HandshakeQueueTest` shows the order and the removal.
