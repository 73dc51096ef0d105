# Journal

One entry per design decision: the problem, the options with their measurements, and what failed. An entry describes the code
of its time; [docs/](../docs) describes the current product. All reviews are model-made.

| Topic | Entries |
| --- | --- |
| Raft and membership | [joint-consensus-and-learner-promotion](joint-consensus-and-learner-promotion.md), [log-tail-in-memory](log-tail-in-memory.md), [cluster-init](cluster-init.md), [slow-disk-detection](slow-disk-detection.md) |
| Storage | [write-ahead-log](write-ahead-log.md), [wal-trade-offs](wal-trade-offs.md), [segment-store](segment-store.md), [segment-identity](segment-identity.md), [background-writes](background-writes.md) |
| The codec, format versions and upgrades | [formats](formats.md) |
| Disk faults and recovery | [lost-writes-and-full-disks](lost-writes-and-full-disks.md), [outdated-disks](outdated-disks.md), [damaged-files-and-disk-reserve](damaged-files-and-disk-reserve.md), [group-recovery](group-recovery.md), [surviving-history](surviving-history.md), [diverged-replicas](diverged-replicas.md), [restored-copies](restored-copies.md) |
| The catalog, moves and routing | [controller-and-planner](controller-and-planner.md), [transfer-pacing](transfer-pacing.md), [slow-start](slow-start.md), [route-distribution](route-distribution.md), [peer-transport](peer-transport.md) |
| Topics and retention | [topic-deletion](topic-deletion.md), [recreated-topics](recreated-topics.md), [ages-without-wall-clocks](ages-without-wall-clocks.md), [leader-epoch-ends](leader-epoch-ends.md) |
| Producers | [kafka-produce-path](kafka-produce-path.md), [producer-state](producer-state.md), [producer-budget](producer-budget.md), [retried-batches](retried-batches.md), [light-client](light-client.md) |
| Consumer groups | [consumer-groups](consumer-groups.md), [unused-consumer-groups](unused-consumer-groups.md) |
| Limits and security | [kafka-memory-bounds](kafka-memory-bounds.md), [request-limits](request-limits.md), [security](security.md) |
| Operation | [launcher](launcher.md), [monitoring-and-packaging](monitoring-and-packaging.md), [metadata-health](metadata-health.md), [true-status](true-status.md), [operator-trial](operator-trial.md) |
| Performance results | [baseline](baseline.md), [performance-goals](performance-goals.md), [mass-move](mass-move.md), [replacement-under-load](replacement-under-load.md), [retry-storm](retry-storm.md) |
| Performance tuning | [append-path](append-path.md), [client-event-loops](client-event-loops.md), [history-reads](history-reads.md), [garbage-collector](garbage-collector.md), [jvm-warm-up](jvm-warm-up.md), [idle-cost](idle-cost.md) |
| Load generation | [benchmark-and-verifier](benchmark-and-verifier.md), [load-generator-cost](load-generator-cost.md) |
| Simulation and models | [cluster-simulation](cluster-simulation.md), [open-faults](open-faults.md), [simulated-disk](simulated-disk.md), [deliberate-defects](deliberate-defects.md), [failure-mode-scenarios](failure-mode-scenarios.md), [handoff-model](handoff-model.md) |
| Other tests and reviews | [fault-tests](fault-tests.md), [fuzzing](fuzzing.md), [independent-check](independent-check.md), [review-of-features](review-of-features.md), [review-of-the-second-release](review-of-the-second-release.md) |

Some entries cite "a prototype that was not kept". Its code is not in the Git history, so its figures cannot be reproduced.
Commit an alternative before removing it, and name that commit in the entry.

## Bugs of release 0.2

Each entry has how the bug showed, its cause, the fix, its cost and its test.

- [Copies of the users and grants](access-policy-copies.md)
- [A move adopted damaged leftover files](adoption-of-damaged-leftovers.md)
- [The audit failed in CI beside other suites](audit-beside-other-suites.md)
- [The authorizer's cache exhausted the heap](authorizer-cache.md)
- [Deleting a segment destroyed its hard links](backup-of-hard-links.md)
- [An outdated catalog had the only backups of a group deleted](backups-of-replaced-members.md)
- [Backups of running nodes were discarded](backups-of-running-nodes.md)
- [A slow catch-up never copied a large batch](catch-up-of-large-batches.md)
- [The client library appended to a restored copy](client-at-restored-copy.md)
- [The client library appended to another cluster](client-at-reused-address.md)
- [Our client blocked on a name lookup, and kept a connection to the wrong node](client-name-lookups.md)
- [librdkafka stayed with a node that was cut off](clients-of-an-isolated-node.md)
- [A consumer committed its position in a deleted topic for the successor](commit-for-recreated-topic.md)
- [Concurrent grants and moves got status 503](concurrent-admin-changes.md)
- [A comment or a no-break space became part of a setting](configuration-as-typed.md)
- [Replacements blocked each other](conflicting-replacements.md)
- [`createTopics` of our client created nothing](creation-after-outdated-listing.md)
- [A cut-off majority acknowledged appends that were then deleted](cut-off-majority.md)
- [Damage to WAL records that no replica needs](damaged-wal-behind-checkpoint.md)
- [librdkafka reported deliveries without an offset](delivery-without-offset.md)
- [Our client gave up appends before their timeout](early-append-timeouts.md)
- [Other groups could shorten a consumer group's retention](early-deletion-of-unused-groups.md)
- [Expired certificates](expired-certificates.md)
- [With fetch.min.bytes, every Fetch of a backlog waited](fetch-min-bytes-with-backlog.md)
- [kafkajs lost records in a move between two groups of one leader](forwarded-append-overtaken.md)
- [Listing the consumer groups failed while any node was down](group-listing-with-node-down.md)
- [A restored group was unreachable, or served as its own successor](group-restored-beside-running-catalog.md)
- [An accepted creation put all nodes into a crash loop](heap-limits.md)
- [A recovery gave up history that a stopped voter had](history-on-down-voter.md)
- [A hung disk blocked operations and repairs](hung-disks-in-operations.md)
- [A hung state disk let the WAL grow](hung-state-disk.md)
- [An idempotent kafkajs fails permanently after a restart (open)](idempotent-kafkajs-in-restart.md)
- [A recovery reissued producer IDs and operation IDs](ids-after-recovery.md)
- [A group without a majority blocks new topics (open)](ids-beside-lost-group.md)
- [The admin API ignored parameters, and took changes from web pages](ignored-admin-parameters.md)
- [The audit log omitted grants, names and statuses](incomplete-audit-log.md)
- [A listing of consumer groups missed those that were moving](incomplete-group-listing.md)
- [kafkajs loses records when a leader is cut off (partly fixed)](kafkajs-and-cut-off-leader.md)
- [kafkajs lost a record in every move](kafkajs-loses-records-in-moves.md)
- [kafkajs lost its queued requests in a restart](kafkajs-queue-in-restart.md)
- [A request ran after its sender had given it up](late-admin-requests.md)
- [A retransmitted commit replaced a later one](late-offset-commits.md)
- [What a recovery or a restore cannot know](limits-of-recoveries.md)
- [A replay that did not fit into the heap](long-wal-replay.md)
- [Maintenance approved stops that it had to refuse](maintenance-approval.md)
- [Many repairs or catch-ups exhausted the heap](memory-of-repairs-and-catch-ups.md)
- [Our client asked only nodes that were cut off](metadata-from-cut-off-nodes.md)
- [A move between two nodes' backups leaves its history in no backup](move-between-backups.md)
- [A new age limit deletes up to 10 minutes late (open)](new-age-limit.md)
- [A new node joined a cluster that its `--join` did not name](node-at-reused-address.md)
- [Requests to nodes of an earlier release](nodes-of-earlier-releases.md)
- [Nodes that change machines, or lose their link before a reboot](nodes-that-change-machines.md)
- [An intact disk that was taken for a rolled-back one](obsolete-starts.md)
- [A librdkafka consumer never read its partitions](offset-fetch-at-former-coordinator.md)
- [The open-file limit](open-file-limit.md)
- [A shrink that could not finish, and an overtaken move](operation-admission.md)
- [One failed link blocks moves, replacements and repairs](operations-across-a-failed-link.md)
- [A node reported the partition count from before an extension](outdated-partition-count.md)
- [DescribeConfigs returned the former retention](outdated-retention-in-describe-configs.md)
- [Two permanent errors of idempotent producers that remain](permanent-errors-of-idempotent-producers.md)
- [New producers hang on a node that reaches no leader](producer-ids-across-a-failed-link.md)
- [Recreating a topic stopped its producers](producers-of-recreated-topic.md)
- [A group refused appends while the pacer throttled the voter that its quorum needed](quorum-waits-for-paced-catch-up.md)
- [Our reader skipped records after a recovery](reader-after-recovery.md)
- [Our reader missed the deletion of its topic](reader-of-smaller-topic.md)
- [A recovery dropped intact records after damage, and a corrupt block kept its group at one voter](records-after-damaged-block.md)
- [Java producers never recovered from a surge](recovery-after-surge.md)
- [`group recover catalog` never exited](recovery-waits-for-leaderless-group.md)
- [A restarted node refused a valid user](refusal-by-an-outdated-policy.md)
- [A permanent error made producers store another batch twice](renumbered-batches.md)
- [A restart forgot a running repair](repair-forgotten-by-restart.md)
- [A repeated `move --wait` did not wait for the history](repeated-move-wait.md)
- [The retry of a creation recreated a deleted topic](repeated-topic-creation.md)
- [A restart soon after a reboot](restart-after-attestation.md)
- [Restarting a static librdkafka leader rebalanced its group](restart-of-static-leader.md)
- [Expired segments that kept a rebuilt node full](retained-expired-segments.md)
- [A retry that is older than the five retained batches](retries-behind-later-batches.md)
- [A move failed as a whole after one of its topics was deleted](retry-of-accepted-move.md)
- [The retry of an expired producer was stored again](retry-of-expired-producer.md)
- [A member could not restart after its seed was reused](reused-seed.md)
- [Two logs in one term](reused-terms.md)
- [Records for a deleted user](revoked-access.md)
- [A voter whose two directories were rolled back](rolled-back-voters.md)
- [Sarama stored no commit at its defaults](sarama-commits-not-stored.md)
- [A scrub that read the page cache](scrub-of-the-page-cache.md)
- [New appends were dropped in favour of restored bytes](segments-ahead-of-restored-log.md)
- [A silent survivor made its group restart empty](silent-survivor.md)
- [A sole voter was never replaced](sole-voter-replacement.md)
- [Plans and repairs ignored disk space](space-in-placement.md)
- [Readers that stopped reading delayed all others](stalled-readers.md)
- [One start without the data disk](start-without-data-disk.md)
- [kafka-python stalled at a large record](starved-partition-without-fetch-session.md)
- [What a caller without credentials could hold](unauthenticated-callers.md)
- [Admin responses had no budget](unbudgeted-admin-responses.md)
- [One OffsetFetch for all groups exhausted the heap](unbudgeted-group-queries.md)
- [Waiting requests exhausted the heap](unbudgeted-parsed-requests.md)
- [Reads of moved history had no byte limit](unbudgeted-remote-reads.md)
- [Unread responses took all direct memory](unbudgeted-responses.md)
- [Lookups by timestamp exhausted the heap](unbudgeted-timestamp-lookups.md)
- [A recovered catalog applied uncommitted entries](uncommitted-catalog-entries.md)
- [Finds that were seen once](unconfirmed-finds.md)
- [Unreadable sectors](unreadable-sectors.md)
- [A deletion that a crash undid](unsaved-user-deletion.md)
- [Segments that a recovery could not use were deleted](unusable-backups.md)
- [A start without a link, and then a reboot, stops a group with a dead voter](unwitnessed-start-before-reboot.md)
- [A record that resembles a WAL header](wal-header-in-a-record.md)
- [Two voters in one zone or on one host](zone-placement.md)
