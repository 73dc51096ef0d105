# Bugs of release 0.2

The work that led to release 0.3. "Open" in a title is the state at that release.

## Replication, operations and routing

- [A waiting maintenance command undoes a later one (open)](concurrent-maintenance-commands.md)
- [A comment or a no-break space became part of a setting](configuration-as-typed.md)
- [Replacements blocked each other](conflicting-replacements.md)
- [A cut-off majority acknowledged appends that were then deleted](cut-off-majority.md)
- [Fixed timeouts prevented elections and transfers](fixed-election-timeouts.md)
- [A recovered group gained a fourth voter](fourth-voter.md)
- [The admin API ignored parameters, and took changes from web pages](ignored-admin-parameters.md)
- [A request ran after its sender had given it up](late-admin-requests.md)
- [An abandoned cancellation ended a resumed operation](late-cancellation.md)
- [An abandoned maintenance request overwrote a later one](late-maintenance-request.md)
- [A leader that reached no relay could not spread its routes](leader-without-relay.md)
- [A replacement caused 20 elections per second](leadership-loop-in-replacement.md)
- [Round trips above 1 s (open)](long-round-trips.md)
- [Maintenance approved stops that it had to refuse](maintenance-approval.md)
- [A new node joined a cluster that its `--join` did not name](node-at-reused-address.md)
- [A shrink that could not finish, and an overtaken move](operation-admission.md)
- [Nodes kept outdated addresses of their peers](outdated-peer-addresses.md)
- [No learner was promoted while every fsync was slow](promotion-with-slow-syncs.md)
- [A quorum with less than an eighth of its reserve elected no leader](quorum-below-an-eighth-of-the-reserve.md)
- [A group refused appends while the pacer throttled the voter that its quorum needed](quorum-waits-for-paced-catch-up.md)
- [A repeated `move --wait` did not wait for the history](repeated-move-wait.md)
- [A member could not restart after its seed was reused](reused-seed.md)
- [Two logs in one term](reused-terms.md)
- [Saturated links make leaders look stalled (open)](saturated-links.md)
- [A scrub that read the page cache](scrub-of-the-page-cache.md)
- [A silent survivor made its group restart empty](silent-survivor.md)
- [A sole voter was never replaced](sole-voter-replacement.md)
- [A stale status shows a voter as retired (open)](stale-status-of-retired-voter.md)
- [A leader without progress kept leading](stalled-leaders.md)
- [The status missed a leader and an outage](status-of-empty-groups-and-maintenance.md)
- [Leadership transfers restarted the controller's timers](transfers-restart-controller-timers.md)
- [What a caller without credentials could hold](unauthenticated-callers.md)
- [Unreadable sectors](unreadable-sectors.md)
- [Two voters in one zone or on one host](zone-placement.md)

## Storage and memory

- [A move adopted damaged leftover files](adoption-of-damaged-leftovers.md)
- [Damage to WAL records that no replica needs](damaged-wal-behind-checkpoint.md)
- [A checkpoint that needs the space which it would free](deletion-without-checkpoint.md)
- [Elections with many nodes or segments](elections-at-scale.md)
- [A quorum of full nodes](full-quorum.md)
- [An accepted creation put all nodes into a crash loop](heap-limits.md)
- [A hung disk blocked operations and repairs](hung-disks-in-operations.md)
- [A hung state disk let the WAL grow](hung-state-disk.md)
- [A full node that has lost writes misses a later deletion (open)](late-deletion-on-rebuilt-node.md)
- [The balancer returned leaderships to a full node](leadership-of-full-nodes.md)
- [A replay that did not fit into the heap](long-wal-replay.md)
- [Maintenance was approved beside a full voter](maintenance-beside-full-voter.md)
- [Maintenance of a repairing voter was approved beside a full one](maintenance-of-repairing-voter.md)
- [Offered snapshots had no budget](memory-of-offered-snapshots.md)
- [Large moves exhausted the catalog's heap](memory-of-operations.md)
- [Many repairs or catch-ups exhausted the heap](memory-of-repairs-and-catch-ups.md)
- [The open-file limit](open-file-limit.md)
- [One failed link blocks moves, replacements and repairs](operations-across-a-failed-link.md)
- [A restart forgot a running repair](repair-forgotten-by-restart.md)
- [A replacement stopped a group whose leader's link was 75% full](replacement-on-full-link.md)
- [Expired segments that kept a rebuilt node full](retained-expired-segments.md)
- [One slow disk delayed all appends during a replacement](slow-disk-beside-outgoing-voter.md)
- [Plans and repairs ignored disk space](space-in-placement.md)
- [One start without the data disk](start-without-data-disk.md)
- [Two learners on a full link do not catch up](two-learners-on-full-link.md)
- [Admin responses had no budget](unbudgeted-admin-responses.md)
- [Waiting requests exhausted the heap](unbudgeted-parsed-requests.md)
- [Reads of moved history had no byte limit](unbudgeted-remote-reads.md)
- [Unread responses took all direct memory](unbudgeted-responses.md)
- [Lookups by timestamp exhausted the heap](unbudgeted-timestamp-lookups.md)
- [A record that resembles a WAL header](wal-header-in-a-record.md)

## Topics and retention

- [A replica never caught up while retention deleted segments](catch-up-under-retention.md)
- [A topic change failed while the first admin address was cut off](command-beside-cut-off-node.md)
- [An extension was acknowledged that a group's majority had missed](extension-missed-by-a-group.md)
- [One failed link of the catalog's leader blocked repairs, growth and retention](failed-link-of-the-catalog.md)
- [A group without a majority blocks new topics (open)](ids-beside-lost-group.md)
- [Nodes applied a retention limit that the catalog had lost](lost-retention-with-equal-version.md)
- [Members skipped records of a recreated topic](members-of-recreated-topic.md)
- [A new age limit deleted up to 10 minutes late](new-age-limit.md)
- [A node reported the partition count from before an extension](outdated-partition-count.md)
- [DescribeConfigs returned the former retention](outdated-retention-in-describe-configs.md)
- [Two nodes that started cut off reported an old partition count](partition-count-after-cut-off-start.md)
- [Nodes that were cut off together reported an old partition count](partition-count-of-cut-off-pair.md)
- [Extensions on one connection run in series](pipelined-extensions.md)
- [A repeated deletion reported a topic as absent that still took appends](repeated-topic-deletion.md)

## Producers and clients

- [A retry that cannot be verified stops its producer (open)](blocked-idempotent-producers.md)
- [A slow catch-up never copied a large batch](catch-up-of-large-batches.md)
- [The client library appended to another cluster](client-at-reused-address.md)
- [Our client blocked on a name lookup, and kept a connection to the wrong node](client-name-lookups.md)
- [librdkafka stayed with a node that was cut off](clients-of-an-isolated-node.md)
- [librdkafka reported deliveries without an offset](delivery-without-offset.md)
- [Forwarding repeated and reordered records without a fault](duplicates-of-forwarded-appends.md)
- [Our client gave up appends before their timeout](early-append-timeouts.md)
- [One cut-off node left a kafka-python group without partitions](empty-assignment-after-refusal.md)
- [kafka-python listed no topics](empty-topic-list.md)
- [kafkajs lost records in a move between two groups of one leader](forwarded-append-overtaken.md)
- [An idempotent kafkajs fails permanently after a restart (open)](idempotent-kafkajs-in-restart.md)
- [kafkajs loses records when a leader is cut off](kafkajs-and-cut-off-leader.md)
- [kafkajs lost a record in every move](kafkajs-loses-records-in-moves.md)
- [kafkajs lost its queued requests in a restart](kafkajs-queue-in-restart.md)
- [kafkajs lost records after a retriable error](kafkajs-retry-after-error.md)
- [librdkafka with the documented settings never recovered from a surge](librdkafka-after-surge.md)
- [Forwarded appends exhausted a leader's heap](memory-of-forwarded-appends.md)
- [Our client asked only nodes that were cut off](metadata-from-cut-off-nodes.md)
- [Concurrent calls of kafkajs are reordered after a move (open)](order-of-kafkajs-calls.md)
- [librdkafka stored the rest of a partly expired batch twice](partly-expired-batch.md)
- [Two permanent errors of idempotent producers that remain](permanent-errors-of-idempotent-producers.md)
- [New producers hung on a node that reached no leader](producer-ids-across-a-failed-link.md)
- [New replicas brought more producer state than their node could hold](producers-of-new-replicas.md)
- [Recreating a topic stopped its producers](producers-of-recreated-topic.md)
- [Simultaneous moves brought more producer state than a node could hold](producers-of-simultaneous-moves.md)
- [A topic that was recreated at a former leader stopped librdkafka](recreation-at-former-leader.md)
- [A permanent error made producers store another batch twice](renumbered-batches.md)
- [The retry of a creation recreated a deleted topic](repeated-topic-creation.md)
- [A retry that is older than the five retained batches](retries-behind-later-batches.md)
- [A retry after more than 32 epochs is stored again](retry-after-many-epochs.md)
- [A move failed as a whole after one of its topics was deleted](retry-of-accepted-move.md)
- [The retry of an expired producer was stored again](retry-of-expired-producer.md)
- [Bulk producers starved those with short timeouts](starvation-beside-backfill.md)
- [Producers behind a slow link do not recover from an outage](uploads-on-slow-link.md)

## Consumers

- [A consumer committed its position in a deleted topic for the successor](commit-for-recreated-topic.md)
- [Consumers keep calling a failed coordinator (open)](consumers-of-failed-coordinator.md)
- [`createTopics` of our client created nothing](creation-after-outdated-listing.md)
- [Other groups could shorten a consumer group's retention](early-deletion-of-unused-groups.md)
- [With fetch.min.bytes, every Fetch of a backlog waited](fetch-min-bytes-with-backlog.md)
- [A listing of consumer groups missed those of a restarted node](group-listing-across-restart.md)
- [A listing of consumer groups missed those of a node that had lost its link](group-listing-after-link-failure.md)
- [Listing the consumer groups failed while any node was down](group-listing-with-node-down.md)
- [One failed link stopped the listing of consumer groups](group-listing-with-one-failed-link.md)
- [A heartbeat succeeded while the removal of its member awaited its commit](heartbeat-before-pending-removal.md)
- [A listing of consumer groups missed those that were moving](incomplete-group-listing.md)
- [A full voter that was far behind blocked all commits](lagging-full-voter.md)
- [A retransmitted commit replaced a later one](late-offset-commits.md)
- [A librdkafka consumer never read its partitions](offset-fetch-at-former-coordinator.md)
- [Our reader missed the deletion of its topic](reader-of-smaller-topic.md)
- [A renumbered batch was stored behind its uncommitted original](renumbered-batch-behind-its-original.md)
- [Restarting a static librdkafka leader rebalanced its group](restart-of-static-leader.md)
- [Sarama stored no commit at its defaults](sarama-commits-not-stored.md)
- [Readers that stopped reading delayed all others](stalled-readers.md)
- [kafka-python stalled at a large record](starved-partition-without-fetch-session.md)
- [One OffsetFetch for all groups exhausted the heap](unbudgeted-group-queries.md)
- [A recovered catalog applied uncommitted entries](uncommitted-catalog-entries.md)

## Backups, old disks and recovery

- [A recovery waits for a lost node after an election of the catalog](accepted-loss-after-election.md)
- [A group that was restored behind its last term acknowledged appends at used offsets](appends-to-rolled-back-group.md)
- [A node does not start from files of both sides of a rollback (open)](backup-across-a-rollback.md)
- [A backup by root left a node that could not start](backup-by-root.md)
- [A restored witness suspended an intact disk](backup-of-a-witness.md)
- [Deleting a segment destroyed its hard links](backup-of-hard-links.md)
- [An outdated catalog had the only backups of a group deleted](backups-of-replaced-members.md)
- [Backups of running nodes were discarded](backups-of-running-nodes.md)
- [The client library appended to a restored copy](client-at-restored-copy.md)
- [A slow backup lost committed offsets](committed-offsets-in-backups.md)
- [A restore test on a node's machine made its disk count as restored](copy-on-same-machine.md)
- [Two exits in a short partition hid a rollback](exits-in-a-short-partition.md)
- [The export of a diverged replica deleted an open segment of another manifest](export-of-shared-segment.md)
- [A restored group was unreachable, or served as its own successor](group-restored-beside-running-catalog.md)
- [A recovery gave up history that a stopped voter had](history-on-down-voter.md)
- [A returning node deleted history that a recovery had given up](history-on-returning-node.md)
- [A recovery reissued producer IDs and operation IDs](ids-after-recovery.md)
- [A late witness suspended a voter that had caught up](late-witness.md)
- [What a recovery or a restore cannot know](limits-of-recoveries.md)
- [A lost marker and a flipped bit set all replicas of a node aside](lost-marker-and-damaged-segment.md)
- [A node did not start from a backup during which it had installed a snapshot](manifest-older-than-snapshot.md)
- [A recovery dropped the history of a partition that had moved between two backups](move-between-backups.md)
- [A voter that is created after a reboot waits for a lost one](new-replica-after-reboot.md)
- [Nodes that change machines, or lose their link before a reboot](nodes-that-change-machines.md)
- [An intact disk that was taken for a rolled-back one](obsolete-starts.md)
- [Open faults of rollbacks, restores and recoveries](open-faults-of-restores.md)
- [Our reader skipped records after a recovery](reader-after-recovery.md)
- [A recovery dropped intact records after damage, and a corrupt block kept its group at one voter](records-after-damaged-block.md)
- [Two misleading reports about a group without a leader](recovery-advice-during-catch-up.md)
- [Java producers never recovered from a surge](recovery-after-surge.md)
- [`group recover catalog` never exited](recovery-waits-for-leaderless-group.md)
- [A rolled-back catalog hides a lost move by issuing its epoch again](reissued-ownership-epoch.md)
- [A restart soon after a reboot](restart-after-attestation.md)
- [A restart reopened a second owner, and its recovery deleted its records](restart-of-second-owner.md)
- [A backup voted after its node had been isolated at another address](restore-after-isolation.md)
- [A node without a backup made a restore delete the restored topic](restore-beside-later-node.md)
- [Deleted and moved partitions kept a restored node full](retained-segments-of-former-partitions.md)
- [A reverted change of the peer address made a node count as rebooted](reverted-address-change.md)
- [A voter whose two directories were rolled back](rolled-back-voters.md)
- [New appends were dropped in favour of restored bytes](segments-ahead-of-restored-log.md)
- [A recovery never ended if a search for segments outlasted its timeout](slow-segment-search.md)
- [A source that had lost its seal stayed a second owner](source-without-its-seal.md)
- [A recovery served an append that a later leader had replaced](superseded-entries.md)
- [An election of the catalog made a recovery forget its survivor](survivors-after-catalog-election.md)
- [Segments that a recovery could not use were deleted](unusable-backups.md)
- [A start without a link, and then a reboot, stops a group with a dead voter](unwitnessed-start-before-reboot.md)
- [A restored group continued on a retired node](voter-on-retired-node.md)

## Upgrades and formats

- [Requests to nodes of an earlier release](nodes-of-earlier-releases.md)
- [The command failed on a problem kind of a later release](problem-kind-of-later-release.md)
- [A reboot beside a dead voter stops a group during an upgrade](reboot-in-mixed-cluster.md)
- [A recovery before `upgrade finish` deleted restored records](recovery-before-upgrade-finish.md)
- [A restore just before an upgrade is not detected (open)](restore-at-upgrade.md)
- [At format version 1, a new group gets a voter on a retired machine](retirement-at-first-format-version.md)
- [`upgrade finish` succeeded at a node of the earlier release](upgrade-finish-at-earlier-release.md)

## Security

- [Copies of the users and grants](access-policy-copies.md)
- [The admin port of a restarted node refused a new user](admin-refusal-by-an-outdated-policy.md)
- [The authorizer's cache exhausted the heap](authorizer-cache.md)
- [The expiry of a node's users lost records of kafkajs, and failed commands](clients-at-expiry-of-users.md)
- [Concurrent grants and moves got status 503](concurrent-admin-changes.md)
- [Expired certificates](expired-certificates.md)
- [The audit log omitted grants, names and statuses](incomplete-audit-log.md)
- [A change in an isolated catalog hid a lost retention or a deleted user](isolated-change-hid-lost-one.md)
- [A rolled-back catalog restored a shorter retention or a deleted user](lost-retention-and-users.md)
- [With TLS, a move delayed appends by more than 2 s](move-under-tls-clients.md)
- [A merge after a rollback can restore outdated users and retention (open)](outdated-users-after-merge.md)
- [A restarted node refused a valid user](refusal-by-an-outdated-policy.md)
- [Records for a deleted user](revoked-access.md)
- [A deletion that a crash undid](unsaved-user-deletion.md)
- [A node that was cut off accepted a deleted user without a time limit](users-of-cut-off-node.md)

## Tests and documents

- [The audit failed in CI beside other suites](audit-beside-other-suites.md)
- [The manual contradicted itself](contradictions-of-the-manual.md)
- [Tests that excused too much](lenient-tests.md)
- [Suspected losses that were tried on real processes](suspected-losses.md)
- [The cases of crashes at ten times their load](tenfold-loads.md)
