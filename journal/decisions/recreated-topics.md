# A topic's name is confirmed by one of its owners

**Problem.** Offsets are stored by topic ID, but requests name topics, and a node's view can be arbitrarily old. With
the coordinator's data group cut off while a topic was deleted and created again, a commit of 80 was acknowledged and
lost, and a new consumer started at the old topic's offset 60. Groups must still work without the catalog.

## Options

| Option | Outcome |
| --- | --- |
| Ask the catalog in each request | Not built: commits would stop with the catalog |
| A lease on the view | Not built: it depends on clocks, and ends in a long catalog outage |
| A deletion waits for a fence in all 16 offsets partitions | Not built. Commits would cost nothing more, but a deletion would need up to 16 more groups, and the fence needs a new format, so a mixed cluster would stay unsafe |
| Ask an owner of the topic, and the catalog if none confirms | Chosen |

The catalog already frees a name only when every owner has dropped the topic's partitions. So a group that owns one of
them after a ReadIndex round proves that there is no successor. No stored format changes. A node of the first release
does not answer the query, and the catalog then does, 20 ms later.

The cost is one ReadIndex round per commit. Medians of the Java client on three local nodes, in alternating runs, at a
load average of 28 on 32 cores. The new build also had other changes.

| | Before | After |
| --- | --- | --- |
| `commitSync`, 3,000 calls | 2.4, 2.1, 2.5 ms | 3.0, 3.3, 2.8 ms |
| `committed`, 41 calls | 50.2, 50.1, 50.1 ms | 1.8, 2.2, 1.3 ms |

Fetches used to wait for a rate-limited catalog refresh, and then trusted the view even if the refresh had failed.

My first version reported an unconfirmed name per partition. librdkafka fails a commit only if all its partitions fail,
so the whole request now gets the error.

## Other uses of a name

Produce, Fetch, ListOffsets and OffsetForLeaderEpoch end at the partition's owner, which refuses a deleted partition ID,
so they need nothing. Changes of topics already resolve names in the catalog. Metadata can be old, as in Kafka.

| Fault | Test | Before the fix |
| --- | --- | --- |
| A commit goes to the deleted topic | `RecreatedTopicTest.commitThroughStaleViewIsStoredForNewTopic` | Offset -1, expected 80 |
| A fetch returns the deleted topic's offset | `RecreatedTopicTest.staleViewWithoutCatalogNeitherCommitsNorFetches` | No error |
| The same in a network partition | `CommittedOffsetsTest.coordinatorWithStaleViewDoesNotConfuseRecreatedTopicWithPredecessor` | Offset 60, with `trust-stale-topic-name` |
| DescribeConfigs describes the deleted topic | `RecreatedTopicTest.staleViewWithoutCatalogDoesNotDescribePredecessor` | No error |
| A fetch session cannot forget a deleted partition | `RecreatedTopicTest.fetchSessionEndsWithOneOfItsTopics` | The partition is still in the response |
| Create, delete and create with one `request_id` reuse the topic ID | `TopicTest.topicThatIsRecreatedWithTheSameRequestIdHasAnotherId` | Equal IDs |
| Our client's reader continues in the new topic | `ReaderTest.failsInsteadOfContinuingInARecreatedTopic` | It completes without an error |

Two cases remain. OffsetCommit has no topic ID in the versions that we serve, so a consumer that outlives a topic can
commit its old position for the successor. And a creation that is repeated after the deletion creates a new, empty topic.

## In the simulator

I expected network partitions to expose `trust-stale-topic-name`, and 0 of 100 seeds did: with three to six nodes, a
coordinator that has a quorum nearly always has a peer with the new topology. A fault that drops only the topology
requests of some nodes gives 7 of 100.

`fetch-offset-without-read-index` also passed at first, because every consumer closed the old coordinator with a failed
commit before it found the new one. Fetches from random nodes alone changed nothing (0 of 100). With consumers that also
look up the coordinator at random times, 2 of 100 seeds fail. `commit-of-earlier-generation` fails 4 of 20.
