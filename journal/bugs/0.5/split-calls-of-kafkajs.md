# kafkajs omitted one topic of a successful call (open)

**Found by** a model-made test, in about one outage of two ([the earlier entry](empty-requests-of-kafkajs.md)). Reading `sendMessages.js` of kafkajs 2.2.4 gave a trigger without an outage or a race.

**Symptom.** 24 producers lose their connection to a node in maintenance. Each starts a `sendBatch()` for two topics, and another call refreshes its metadata while it reconnects. All calls succeed, and 10 to 14 of them lack the first topic.

**Cause.** The client looks up the first topic's leader, awaits the connection, and only then looks up the second one. A refresh in between names another node, so the call becomes two requests. One fails. The retry finds
the other node as the leader of both topics, sees that it has answered, and sends nothing.

**A fix that was undone** (built in `60c835ad`). The client remembers responses by broker *object*, but fills each request by the object's node *ID*. So a Metadata response for several topics lists the single leader a second time, under the ID 0, and names that as the leader.
A change of the node replaces the object and keeps the ID. Both objects then get the whole call, and any success has stored all of it.

| Option | Result |
| --- | --- |
| All nodes name the same successor | Not built. Nodes disagree for as long as their views do, so it only makes the split rarer |
| Refuse the first request of a connection without Metadata | Not built. It makes exactly one half fail, which is the loss |
| Replace the broker object at each refresh, by changing its rack | Not built. The client reuses its bootstrap object for that address |
| List the leader only under the ID 0 | Not built. A consumer would not find its coordinator, whose ID another node reports |
| A second ID | 0 of 24 calls incomplete, with and without idempotence. Six outages of `two_topics_without_majority` lost none of 18,526 calls |

**On Apache Kafka** 4.4 the same client needs no concurrent call. After a partition had moved to the other topic's broker, 24 of 24 successful calls lacked its record.

**Why it was undone.** A model-made test found three regressions within half an hour, none of which needs a fault. All come from one line of `BrokerPool.refreshMetadata`: the client reuses its bootstrap object for every
listed broker with that address, and overwrites the object's ID.

| Regression | Cause | Remedy |
| --- | --- | --- |
| An idempotent producer with concurrent calls hung for 65 s at its first use of a second topic, in 4 of 4 runs | It locks the broker's ID, and unlocked the new one | The second ID for every response, which spreads the third row to all consumers, and returns at `upgrade finish` |
| After a rollback to 0.4, 3 of 18 producers reported success for all later calls, and stored none | The object kept the ID 0, and sent empty requests, which 0.4 accepts | Format version 5 as a gate |
| 3 of 60 consumers of two topics crashed at their start, and stalled for 32 s | By the source, a new address for the ID 0 disconnects the object that is also the coordinator | None. A consumer sends the same Metadata request as a producer, and another spelling of the address would fail TLS |

The fix also left out producers with `allowAutoTopicCreation: false`, whose request equals that of the admin client, which would have listed one node's groups twice. And it would have stored a divided call twice if both nodes accepted it.
So it stopped correct programs in plain use, to prevent a loss that needs concurrent calls for several topics and a failure, and that the same programs have on Kafka.

**Tests.** `kafkajs_split_calls.refresh_during_connect` and `kafkajs_losses.two_topics_without_majority` are expected to fail. Two further cases of the first module run Kafka.
