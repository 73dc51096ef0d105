# kafkajs reported records for new partitions as sent (partly open)

**Found by** a model-made reading of the journal, and then reproduced with kafkajs 2.2.4.

**Symptom.** After `topic extend`, a running producer's `send()` for an old and a new partition succeeded, and the new partition stayed empty, for up to 5 minutes.

**Cause.** `Cluster.findLeaderForPartitions` omits a partition that the client's metadata lacks, and `sendMessages` reports the responses of the rest. Only an application that chooses partitions itself
is affected, because the built-in partitioners use the same metadata.

**Fix.** A connection with a single leader remembers the cluster's next partition ID at its last Metadata response, or at its first Produce request. If a request names a topic with a later partition, the node
refuses it whole and retriably, and so all requests of the next second. kafkajs then refreshes, and repeats each call. That covers a recreated topic with more partitions too.

A model-made test then lost records in two ways: a refresh overtook a waiting call, and 2,000 waiting calls outlasted the second. So a Metadata response that shows an extension also starts the refusal, at the next request for that
topic within 4 s. After its first second the refusal covers only extended topics, and lasts until a request has a new partition, since calls leave the client in order, or until a pause of 200 ms, and for 4 s at most.

On two busy CPUs, the same test lost 3,045 of 5,000 calls, which outlasted those limits. An idempotent producer's calls wait in one queue, and a retry joins its end after a refresh. So the refusal of such a
producer also needs evidence that the queue has passed: the same records in three requests that are at least 200 ms apart, a pause of 2 s, or the 65.5 s after which kafkajs fails a waiting call.
Equal records in quick succession are no evidence. It then lost none of 5,000 or 20,000 calls on two busy CPUs.

A model's test showed that this refuses a busy producer with `initialRetryTime: 100` or one retry for the whole 35 s of its run (`kafkajs_extension_stalls`, an expected failure). A second version, 8fbe0cbe, took any two equal requests
for a retry, which cut that to 4 s. Another model then lost 16,712 of 20,000 calls with two equal ones among them (`kafkajs_equal_calls`). It was undone, because a loss is worse than a stall.
Not tried: end the refusal once nearly all requests are repetitions, as they are behind a real retry.

| Option | Why not |
| --- | --- |
| Raise the 4 s to 65.5 s for every idempotent producer | A busy one that uses no new partition would fail its calls for a minute at each extension |
| End the refusal at the first retry, without the earlier limits | A waiting call with the records of an earlier one would be lost where it was safe |
| Close the connection at that request | Built first. All 20 concurrent calls of a plain producer were complete, but only 1 of 20 of an idempotent one. Its waiting calls reconnect with their old division |
| A retriable error until the connection's next Metadata request | An idempotent producer divides a call before it waits for its lock on the node. Calls that wait there would follow the refresh with their old division. Sarama refreshes on another connection, and would be refused permanently |
| Refuse the first request of each connection without Metadata | Every failover would use one of the client's five retries, and kafka-python fails its records |
| The counts of all topics, per connection | Memory per connection and topic, for a call whose second topic has only new partitions |
| Close idle connections at the extension | kafkajs reconnects without a refresh |

**What stays open.** A call that has only new partitions sends no request at all, and the client refreshes only by its own timer or after an error. So no server can affect it. The first request of a
connection without Metadata is trusted, as are calls that wait for over 4 s behind other topics, and those of a client that stalls for 2 s. Without idempotence, or if a few payloads recur in the backlog, the limits stay 4 s and 200 ms. A request with `acks: 0` is processed, because its client would not notice a refusal.

A second reading of the source confirmed the first sentence. With no known partition, `sendMessages` calls neither `findBroker` nor `produce`, and resolves with `[]` without any I/O. Only three things end the validity of its metadata:
the client's own timer, a new topic, and the failure of a request in flight. A closed idle connection is none of them. Announcing partitions in advance would change the partition of every key.
Apache Kafka 4.4 loses the same call (`kafkajs_split_calls.apache_kafka_loses_call_for_new_partition`).

**Cost.** A stall of 1 to 2.5 s and up to three retries per kafkajs producer and extension of a topic that it uses, or 4 s and four retries for a busy one that uses no new partition; without retries, the calls of that second fail. An idempotent one whose concurrent calls have equal records and no new partition can fail them for up to 65.5 s, because its requests equal those of a backlog. One retry for idempotent Sarama with Produce versions 5 to 7.

**Tests.** `PartitionCountFenceTest`, `KafkajsErrorsTest.extensionRefusesOnlyClientThatOmitsUnknownPartitions` and `extended_topics.calls_for_old_and_new_partition`, with 20 concurrent calls, `kafkajs_extension_races` and `kafkajs_extension_stalls`.
`call_for_new_partition_alone` is expected to fail.
