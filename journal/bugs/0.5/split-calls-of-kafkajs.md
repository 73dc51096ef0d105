# kafkajs omitted one topic of a successful call (partly open)

**Found by** a model-made test, in about one outage of two ([the earlier entry](empty-requests-of-kafkajs.md)). Reading `sendMessages.js` of kafkajs 2.2.4 gave a trigger without an outage or a race.

**Symptom.** 24 producers lose their connection to a node in maintenance. Each starts a `sendBatch()` for two topics, and another call refreshes its metadata while it reconnects. All calls succeed, and 10 to 14 of them lack the first topic.

**Cause.** The client looks up the first topic's leader, awaits the connection, and only then looks up the second one. A refresh in between names another node, so the call becomes two requests. One fails. The retry finds
the other node as the leader of both topics, sees that it has answered, and sends nothing.

**Fix.** The client remembers responses by broker *object*, but fills each request by the object's node *ID*. So a Metadata response for several topics lists the single leader a second time, under the ID 0, and names that as the leader.
A change of the node replaces the object and keeps the ID. Both objects then get the whole call, and any success has stored all of it.

| Option | Result |
| --- | --- |
| All nodes name the same successor | Not built. Nodes disagree for as long as their views do, so it only makes the split rarer |
| Refuse the first request of a connection without Metadata | Not built. It makes exactly one half fail, which is the loss |
| Replace the broker object at each refresh, by changing its rack | Not built. The client reuses its bootstrap object for that address |
| List the leader only under the ID 0 | Not built. A consumer would not find its coordinator, whose ID another node reports |
| **A second ID** | 0 of 24 calls incomplete, with and without idempotence. Six outages of `two_topics_without_majority` lost none of 18,526 calls |

**On Apache Kafka** 4.4 the same client needs no concurrent call. After a partition had moved to the other topic's broker, 24 of 24 successful calls lacked its record.

**What stays open.** A producer with `allowAutoTopicCreation: false` sends the same Metadata request as the admin client. That client asks every listed broker for its groups and concatenates the answers, so a second ID would list some twice.

**Cost.** A client of several topics opens a second connection to its node, unless that is its bootstrap address. A call that was divided before is now sent to both nodes, and is stored twice if both accept it,
also with idempotence. That needs concurrent calls, with which idempotent kafkajs [already fails](sequences-of-kafkajs.md) at a change of its node. Java 2.0 and Sarama with that `Version` get the second ID too, and were not run with it.

**Tests.** `kafkajs_split_calls.*`, of which two run Kafka, and `kafkajs_losses.two_topics_without_majority`.
