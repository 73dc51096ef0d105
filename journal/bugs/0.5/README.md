# Bugs examined for release 0.5

- [A frame above 64 MiB stopped the node that sent it](oversized-frames.md)
- [The target's own retention deleted mirrored records that the source still had](mirror-target-retention.md)
- [A shrink never ended after a recovery had reversed its handoff](handoff-reversed-by-recovery.md)
- [kafkajs reported records for new partitions as sent (partly open)](kafkajs-after-extension.md)
- [An abandoned DeleteRecords deleted later appends](late-record-deletion.md)
- [A recovery took a running node for stopped (partly open)](lost-node-without-proof.md)
- [A resize that could not be planned held all moves](moves-behind-unplanned-resize.md)
- [The retirement of a lost zone and a replacement waited for each other](retirement-behind-replacement.md)
- [MirrorMaker 2 lost records, or stopped, because of reported settings](settings-for-mirror-maker.md)
- [A shrink dropped the destination of a move, and every leader of the catalog exited](shrink-beside-overtaking-move.md)
- [A restore returned deleted keys, because the backup inferred the cleaner's work](backup-of-removed-tombstones.md)
- [One valid batch stopped every leader of a compacted topic](cleaner-memory-and-output.md)
- [The latest backup had an older catalog than the one before it](overtaken-backup.md)
- [An S3 response that ended within its headers was not retried](s3-response-cut-in-headers.md)
- [The audit log lacked entries of large Kafka calls, and health checks by HEAD were refused](audit-of-large-kafka-calls.md)
- [`backup --follow` never resumed after the renewal of its certificate](backup-with-revoked-certificate.md)
- [A deleted user could still change the cluster](changes-by-removed-users.md)
- [Revocations left a certificate valid, or barred another](incomplete-revocations.md)
- [With TLS, a lost majority fired no alert for it](leaderless-alert-with-tls.md)
- [Ordinary files were garbled or refused without a cause, and one entry failed a whole call](ordinary-files-and-entries.md)
- [A restore brought deleted users and revoked grants back](restore-of-removed-users.md)
- [A SCRAM challenge showed which users had a password from Kafka's API](salts-of-admin-clients.md)
- [A removal reported success although nodes had not confirmed it](unconfirmed-removals.md)
- [A negative timestamp or a well compressed batch ended the mirror at every start](mirror-batch-conversion.md)
- [`mirror --once` of a compacted topic ended without most keys](mirror-cleaning-during-copy.md)
- [The mirror copied commits of another topic, missed rewinds, and waited for a dead node](mirror-committed-offsets.md)
- [One topic that could not be copied stopped all others](mirror-failed-topic.md)
- [The lag stayed near 0 behind an open transaction](mirror-lag-behind-transaction.md)
- [A mirror that lagged by more than `delete.retention.ms` kept deleted keys](mirror-missed-tombstones.md)
- [The mirror judged a missing last record by the present cleanup policy](mirror-missing-last-record.md)
- [The mirror believed one node of its source](mirror-outdated-source-node.md)
- [A mirror that had lost a grant reported no lag](mirror-revoked-grant.md)
- [Under a Kafka quota the mirror never caught up](mirror-under-quota.md)
- [A mirror without a stored record skipped records of the source](mirror-without-stored-record.md)
- [A disk that can be old ended its own wait](old-disk-ends-its-own-wait.md)
- [A reduction of the replication factor deleted the last intact copy](reduction-to-damaged-voter.md)
- [Two leaders of one term stopped their nodes](two-leaders-in-one-term.md)
- [An idle kafkajs consumer fetched in a busy loop at a final gap](busy-loop-at-final-gap.md)
- [`consumer lag` counted the gap of a restore or recovery](consumer-lag-across-gap.md)
- [A returning voter deleted the last copy of history, and nothing reported set-aside records](history-dropped-by-returning-voter.md)
- [A retired node's certificate kept control of the cluster](certificate-of-retired-node.md)
- [Connections outlived their authority, and three removals remain incomplete](connections-of-removed-authority.md)
- [The age marks of a compacted partition grew without a limit](age-marks-of-compacted-partitions.md)
- [A member never caught up beside the cleaner](cleaner-and-catch-up.md)
- [Superseded and replaced records kept disks full](cleaner-on-full-disks.md)
- [After a recovery, the cleaner caused a false log truncation](false-truncation-in-cleaned-log.md)
- [`backup --follow` reported complete backups of a damaged target](follow-with-damaged-target.md)
- [After DeleteRecords, a lookup by timestamp timed out on every retry](timestamp-lookup-after-deletion.md)
- [Consumers skipped records of a recreated or restored topic](offsets-of-a-recreated-topic.md)
- [Members skipped the first records of a recreated topic if they had rebalanced without it](rebalance-without-the-topic.md)
- [librdkafka members skipped the first records of a recreated topic (partly open)](topic-missing-from-a-subscription.md)
- [kafka-python listed no groups of a node that had returned](listing-with-outdated-brokers.md)
- [A cut-off node's Metadata stalled kafka-python (partly open)](metadata-of-a-cut-off-node.md)
- [A librdkafka producer's offset query failed at its proxy](offset-query-at-a-proxy.md)
- [A command continued in another cluster](commands-in-another-cluster.md)
- [kafkajs reported success for requests without records (partly open)](empty-requests-of-kafkajs.md)
- [The retry of an admin change undid a later one](retries-of-admin-changes.md)
- [A leader that was killed at a commit was overwritten without an export](commit-lost-by-a-kill.md)
- [A deposed leader answered a Fetch with `min_bytes=0` as if there were no new records](empty-fetch-of-deposed-leader.md)
- [Many topics in many groups caused endless elections](groups-times-topics.md)
- [With many long topic names, `topic list` or a new node stopped the catalog's members](long-topic-names.md)
- [One batch of 1 MB for many consumers exhausted a heap, or collapsed the leader's reads](poll-memory.md)
- [Small segments were not limited by the heap](small-segments.md)
- [All nodes ran out of heap below the limit of partitions (partly open)](heap-of-partitions-with-records.md)
- [A new age limit deletes late after a move or a restart (open)](new-age-limit-after-a-move.md)
- [The cleaner did not catch up with a small key map](cleaner-with-small-key-map.md)
- [A recovery after a rollback omitted appends that its survivor had copied](surviving-append-in-seed-7005144.md)
- [A group of 4,000 members never finished its rebalance](rebalance-of-a-large-group.md)
- [`flotilla read` of a compacted topic ended without most keys](read-of-compacted-topic.md)
- [A restored `compact,delete` topic lost keys to its size limit](size-limit-of-restored-compacted-topic.md)
- [`flotilla append` could not write short records to a topic with `max.message.bytes`](batches-above-topic-limit.md)
- [A restore made no progress on a slow link](restore-on-slow-link.md)
- [At a connection limit, clients with TLS stopped or were locked out](tls-clients-at-connection-limit.md)
- [Abandoned requests used the quota](abandoned-requests-under-quota.md)
- [A cancelled change of the replication factor was carried out](factor-after-catalog-recovery.md)
- [An interrupted restore was refused after a later backup](restore-before-later-backup.md)
- [A node that joined an upgraded cluster dropped its first reports](reports-dropped-at-a-join.md)
- [A needless rebalance (open)](open-faults-of-consumer-groups.md)
- [A commit at the memory limit did not advance its existing offsets](commit-at-memory-limit.md)
- [The client library returned an outdated partition count](outdated-count-in-client-library.md)
- [Sarama ran without a producer ID](sarama-without-producer-id.md)
- [Idempotent kafkajs fails permanently after a conflict of sequences (partly open)](sequences-of-kafkajs.md)
- [A second kafka-python process fails the records of the first (open)](shared-client-ids.md)
- [A Java producer that split its batches timed out](slow-splits-of-java-batches.md)
- [A static member was fenced after an outage](static-member-fenced-after-outage.md)
- [The status page misreported (partly open)](status-page.md)
- [Kafka Streams stayed blocked after a delivery timeout](streams-after-delivery-timeout.md)
- [The retry of a deleted batch timed out, so Kafka Streams counted twice (partly open)](retry-of-deleted-batch.md)
- [A producer without batches in its partition failed](resumed-producers.md)
- [librdkafka reported no offset after a timeout (partly open)](offset-after-timeout-of-librdkafka.md)
- [kafka-python 2.3 stopped sending under a quota](throttle-time-of-kafka-python.md)
- [Sarama got a permanent error for stored records (partly open)](regrouped-retries-of-sarama.md)
- [Sarama could not read a partition with a zstd batch](zstd-for-old-fetch-versions.md)
- [An automatic replacement ignored the heap of its target](replacement-beyond-heap.md)
- [A promotion gave new appends the offsets of unmirrored records](promotion-reused-offsets.md)
- [`read --follow` did not notice that a recovery had lost records that it had printed](reader-misses-lost-records.md)
- [A repeated `restore` reported success for a partition that a recovery had emptied](repeated-restore-after-recovery.md)
- [Two restores of one backup assigned the same offsets (partly open)](restore-with-skewed-clocks.md)
- [A recovery could leave a promoted or restored partition read-only for ever](survivor-that-missed-end-of-imports.md)
- [librdkafka reported a truncation after a Fetch that crossed its validation](false-truncation-in-librdkafka.md)
- [`backup --follow` waited for every retired node in turn](backup-waits-for-retired-nodes.md)
- [The client library failed valid records under a low message limit (partly open)](library-under-message-limit.md)
- [A promotion omitted a new topic, or repeated its source's gap](remaining-gaps-of-promotions.md)
- [A coordinator with a smaller heap than its predecessor exhausted it](coordinator-with-smaller-heap.md)
- [Creating many topics caused elections and status 503](elections-in-large-creation.md)
- [A second restore with an earlier clock reused the offsets of the first](second-restore-with-earlier-clock.md)
- [kafkajs omitted one topic of a successful call (open)](split-calls-of-kafkajs.md)
- [A proxy delivered an admin request after its client had left (partly open)](admin-requests-behind-a-proxy.md)
- [A rolled-back group overwrote the last copy of an append (partly open)](appends-overwritten-after-a-reboot.md)
- [The recovery of a second owner deleted its appends](second-owner-recovered-early.md)
- [A catalog leader that resumed a snapshot in its term hid a change (partly open)](catalog-resumed-in-its-term.md)
- [A group that was rolled back as a whole reused offsets without notice (partly open)](group-behind-its-reported-commit.md)
- [A new leader compiled while its clients waited](compiler-before-handshakes.md)
- [A restarted leader served its clients in the interpreter](restarted-leader-in-interpreter.md)
- [Idle connections outlived a replacement](idle-connections-at-switch-off.md)
- [A command beside a cut-off node failed after one late probe](command-after-one-late-probe.md)
- [A failover waited for the handshakes of all clients](failover-waited-for-handshakes.md)
- [A node exhausts a heap of 128 MiB after the replay of a long WAL (changed, not confirmed)](heap-after-long-wal-replay.md)
- [A partition that was added after a restore or promotion reused offsets](extension-after-a-copy.md)
- [A restore continued below the offsets of a later promotion or recovery (partly open)](restore-below-a-promotion.md)
- [The lag metric was too low or absent with many groups or topics](lag-metric-beyond-row-limit.md)
- [Concurrent lag measurements exhausted a coordinator's heap](concurrent-lag-measurements.md)
- [A restore overlooked the backups of a deleted topic](restore-of-deleted-topic.md)
- [Deleted names and partition counts from release 0.4 (open)](state-from-release-0-4.md)
- [Leads after the speed work (not examined)](leads-after-the-speed-work.md)
- [A test of the Fetch size presumed a fast poll](fetch-size-test-and-real-clock.md)
- [Small finds in release 0.4 that nobody has examined (open)](unexamined-finds.md)
- [librdkafka waited for its reconnect backoff after several faults (open)](reconnect-backoff-of-librdkafka.md)
- [The leading gap of a recreated compacted topic expired](expired-leading-gap.md)
- [Four clients misread a recreated topic or fail in it (partly open)](clients-of-a-recreated-topic.md)
- [Tests of the Maven build failed if a thread was paused](tests-and-paused-threads.md)
- [A node that started from an old data directory forwarded a deleted user's requests (partly open)](deleted-user-on-an-old-disk.md)
- [Four of 20,000 seeds fail on the release (open)](four-seeds-of-the-release.md)
