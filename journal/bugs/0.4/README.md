# Bugs examined for release 0.4

- [The audit failed in CI, and passed elsewhere](audit-failures-in-ci.md)
- [A recovery moved appends whose commit another replica knew](commit-known-to-another-replica.md)
- [A saturated leader counted as a slow disk](degraded-busy-leader.md)
- [The graceful stop of a leader took 20 s with few clients](graceful-stop-takes-20-seconds.md)
- [kafkajs loses records in a rolling upgrade from 0.3](kafkajs-in-rolling-upgrade.md)
- [An isolated spare node sent kafkajs to the other side](kafkajs-sent-across-a-partition.md)
- [Each new controller returned the leadership to an outgoing voter](leadership-loop-of-the-catalog.md)
- [A node with an empty disk stopped librdkafka permanently](metadata-without-brokers.md)
- [Extensions waited for nodes that had long been off](extensions-beside-silent-nodes.md)
- [A node did not start from files of both sides of a rollback](mixed-directory-copy.md)
- [Outages that took only plain use or one fault](outages-of-plain-use.md)
- [A queued move undid a later move of the same partition](overtaken-queued-move.md)
- [An overdue follower dropped its new leader's probe](probe-of-overdue-follower.md)
- [The learner of an overloaded group was never promoted](promotion-across-slow-links.md)
- [A recovery deleted the last copy of released history](released-history-on-an-outdated-replica.md)
- [A retry without sequences can follow a later batch](reordered-retry-without-sequences.md)
- [Moves kept a learner from catching up](replacement-during-moves.md)
- [A recreated topic that returned to its former leader stopped librdkafka](return-of-a-recreated-topic.md)
- [Sarama failed records while its metadata node was cut off](sarama-at-cut-off-node.md)
- [A negative append rate stopped a node during a recovery](negative-append-rate.md)
- [Three scenarios depended on their schedule](schedule-dependent-scenarios.md)
- [Three faults that appeared when this release's changes met](small-faults-of-integration.md)
- [librdkafka kept timing out after an outage](timeout-cycle-of-librdkafka.md)
- [Each new topic encoded all grants twice on every node](topics-after-many-grants.md)
- [Topic commands failed at a node of 0.3](topic-commands-at-previous-release.md)
- [Four wrong reports around recoveries](wrong-reports-around-recoveries.md)
- [A slow learner was promoted after one report](promotion-after-one-slow-report.md)
- [librdkafka reported a truncation that did not happen](false-truncation-in-librdkafka.md)
