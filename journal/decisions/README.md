# Decisions

Each entry has the problem, the options with their measurements, and what failed.

## Replication, operations and routing

- [A window for appends that follows the node's rate](append-window.md)
- [Five catalog voters in large clusters](catalog-of-large-clusters.md)
- [Founding a cluster](cluster-init.md)
- [The cleaner sends its output through the group's log](compaction.md)
- [A control plane whose cost follows the change](control-plane-deltas.md)
- [The controller and the planner](controller-and-planner.md)
- [Balance that converges, and planning off the node thread](converging-balance.md)
- [Copies leave the node thread, and lose their default cap](copy-pipeline.md)
- [A directed test for each known failure mode](failure-mode-scenarios.md)
- [Handshakes on their own event loops](handshake-loops.md)
- [Joint consensus and learner promotion](joint-consensus-and-learner-promotion.md)
- [The launcher and local clusters](launcher.md)
- [In-sync replicas and lost leaders in Metadata](metadata-health.md)
- [Mirror by conditional imports, and fence in the data group's log](mirror.md)
- [Metrics, the status page and the archive](monitoring-and-packaging.md)
- [Peer transport](peer-transport.md)
- [A follower relays the log to a learner](relayed-learners.md)
- [A repeated or delayed request undoes nothing](repeated-admin-requests.md)
- [Distributing routes and the topology](route-distribution.md)
- [Captures and scans in slices](sliced-captures.md)
- [A new group gets its partitions in waves](slow-start.md)
- [A catalog that has lost entries stops instead of merging](stopped-catalog.md)
- [Changing the replication factor through a target voter count](target-voter-counts.md)
- [Reports that were wrong or revealed too much](true-status.md)
- [Work beside a stopped group](work-beside-a-stopped-group.md)
- [Placement keeps its zone spread](zone-spread.md)

## Storage and memory

- [Background writes and checkpoints](background-writes.md)
- [Single damaged files, an allocated reserve, and unusual file systems](damaged-files-and-disk-reserve.md)
- [The Raft log is read from memory only](log-tail-in-memory.md)
- [Segments after lost writes, and full disks](lost-writes-and-full-disks.md)
- [Deleted records leave the WAL and the set-aside files](removal-of-deleted-records.md)
- [Limits on the elements of a request](request-limits.md)
- [Segments are named by partition and base offset, and shared by a node's replicas](segment-identity.md)
- [Segment store](segment-store.md)
- [Slow-disk detection](slow-disk-detection.md)
- [A leader whose host withholds CPU time hands over](starved-leaders.md)
- [Transfer pacing and repair](transfer-pacing.md)
- [Write-ahead log](write-ahead-log.md)

## Topics and retention

- [Ages without wall clocks](ages-without-wall-clocks.md)
- [The end of a leader epoch](leader-epoch-ends.md)
- [A recreated topic still starts at offset 0](offsets-of-a-recreated-topic.md)
- [A topic's name is confirmed by one of its owners](recreated-topics.md)
- [Deleting a topic while its partitions move](topic-deletion.md)
- [Topic settings and deletions by offset](topic-settings.md)

## Producers and clients

- [Shares and quotas of clients](client-shares-and-quotas.md)
- [Forwarding for a client without sequences that switches by itself](clients-that-switch-leaders.md)
- [The default heap fits 50,000 clients](default-heap.md)
- [Any node forwards, and kafkajs sees one leader](forwarding.md)
- [Clients migrate gradually after a planned change of the leader](gradual-migration.md)
- [Producers use their open connections after a failover](proxies-after-a-failover.md)
- [The clients of a move migrate over up to 60 s](period-of-a-migration.md)
- [A batch is stored only when it is known to be new](identity-of-a-batch.md)
- [Bounding the memory of client connections](kafka-memory-bounds.md)
- [The Produce path](kafka-produce-path.md)
- [The light client](light-client.md)
- [Paced client event loops](paced-event-loops.md)
- [A node's budget for producer state](producer-budget.md)
- [Producer state: 64-byte rows, copied on write](producer-state.md)
- [Retried batches: compare the records, and refuse everything else](retried-batches.md)

## Consumers

- [Consumer groups: an internal topic, fenced by offset](consumer-groups.md)
- [Consumer lag is measured on demand, by the coordinators](consumer-lag.md)
- [Appends, reads and groups share a commit](shared-commits.md)
- [Unused consumer groups: when they expire, and what they cost](unused-consumer-groups.md)

## Backups, old disks and recovery

- [Back up partitions, not directories](backup-and-restore.md)
- [Backups in S3, and one every 5 seconds](backups-in-object-storage.md)
- [Recovering a group that has lost its majority](group-recovery.md)
- [A recovery never reuses an offset](offsets-after-recovery.md)
- [One rule after a reboot](one-rule-after-a-reboot.md)
- [Outdated disks](outdated-disks.md)
- [Restored copies and changed addresses](restored-copies.md)
- [A majority of restored disks stops](restored-majority-stops.md)
- [A recovery keeps what has survived](surviving-history.md)

## Upgrades and formats

- [Formats that can change](formats.md)
- [Formats 1 and 2 upgrade after a full stop](full-stop-for-early-formats.md)

## Security

- [Kafka's ACL and SCRAM APIs over users and grants](kafka-acl-and-scram-apis.md)
- [Certificates end with their user, or by revocation](revoked-certificates.md)
- [Security](security.md)

## Tests and documents

- [The load generator and the verifier](benchmark-and-verifier.md)
- [Simulating the whole cluster](cluster-simulation.md)
- [Deliberate defects](deliberate-defects.md)
- [A replica whose committed entries are contradicted](diverged-replicas.md)
- [Fault tests on real processes](fault-tests.md)
- [Fuzzing the parsers](fuzzing.md)
- [A model of handoff, adoption and release](handoff-model.md)
- [The simulated disk's fault model](simulated-disk.md)
- [CI on eight cores](ci-on-eight-cores.md)
- [System tests on pytest, and a parallel CI](system-tests-on-pytest.md)
- [The packages of the node, and its services](packages-of-the-node.md)
