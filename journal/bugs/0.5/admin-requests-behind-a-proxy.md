# A proxy delivered an admin request after its client had left (partly open)

**Found by** a model-made review. The argument that [no server can prevent it](../../decisions/repeated-admin-requests.md#cost-and-limits) had compared only the request, and not the round trip before it.

**Symptom.** A proxy holds a request of the Java client or kafkajs, the client exits, and the operator continues. When the request arrives, it deletes a recreated topic, restores a retention of 1 s, or deletes 1,000 later records.

**Cause.** The node's probe ends at the proxy, which acknowledges it.

**Fix.** These clients send a request only after the previous response on that connection, at least that of ApiVersions or Metadata. The request counts as sent at that time, so the fence refuses it if its subject has changed since.
The node then closes the connection. A Java client that still waits reconnects and repeats the request, with a new time. kafkajs requests Metadata before each change, so its time is recent anyway.
DeleteRecords for the end offset has no subject, and is refused from 1.5 s after that response.

| Option | Why not |
| --- | --- |
| Close at every change on a connection that was idle for 1.5 s | It needs no catalog, but a Java client with connections to many nodes would try them one by one, for each call |
| Answer `NOT_CONTROLLER` | The Java client repeats only some APIs after it, depending on its release |
| Wait a second for the proxy to close | It fails open, and delays each change |
| Date the requests of all clients | See below |

**A regression.** At first that last rule covered kafkajs too. With several connections, it requests Metadata on one and sends DeleteRecords on another, and a model-made test saw 10 of 18 such calls fail without a proxy.
The rule now covers only the Java client (`held_admin_requests.kafkajs_deletes_records_on_idle_connection`).

**A second regression.** A model-made test saw 6 of 20 deletions by kafkajs fail with a closed connection while a node was in maintenance. That node names another one as the controller, so the change uses an idle connection although Metadata
precedes it. kafkajs now gets `NOT_CONTROLLER` for a conflict, after which it repeats each change of topics and ACLs (`idle_admin_clients`). Not dating its requests would have reopened the bug.

**The other clients.** Take a client that does not repeat a failed call, and whose connection has been idle while another client changed the topic. Its live request and a held one give the node the same bytes at the same times.
librdkafka repeats no admin request (`rd_kafka_admin_handle_response`), and nothing makes it write on a connection while it waits. So each refusal is a failed call, and the rule covers only what a model-made reading of these clients found rare in plain use:

| Request | Refused if, since 1.5 s after the previous response | Then |
| --- | --- | --- |
| DeleteTopics by name | The catalog's leader has deleted each name, which exists again with another ID | `NOT_CONTROLLER`, after which kafka-python 2.0.2 repeats the request by its source. I expected that of 2.3 too, but its check of a connected controller raises `NodeNotReadyError`. A second call of any client succeeds |
| DeleteRecords of kafkajs for the end offset | Always | `REQUEST_TIMED_OUT`, which kafkajs repeats. The regression came from the disconnection |
| OffsetDelete and DeleteGroups of the Java client | Always | The connection closes |
| A member's commit | No time is needed: the member has committed on a later connection | `COORDINATOR_NOT_AVAILABLE`, and the connection closes. Dating it would refuse pipelined commits |

**A failed attempt: AlterConfigs.** Commit c7f6166e also refused a lower limit, or compaction, for a topic that was altered or created again since. I had assumed that this takes a second client, and that a refusal never loses records.
A model-made review showed that both are wrong without any proxy:

- kafka-python sends `alter_configs` on any open connection, so its own previous change counted as a later one. It raises no error for the refusal and does not repeat the call, so the change was silently dropped.
- A change that raises the age limit and adds a size limit counted as lower. After its refusal the old age limit deleted records that the application expected to keep.

That is worse than the bug, so the rule is undone. A narrower one would still drop some of kafka-python's changes silently.

**A third regression.** The rule for DeleteTopics treated an unknown history as a recreation, so an idle client's deletion could fail if the catalog's leader had restarted or restored a snapshot since. That is from reading: an election alone failed no call. A replayed or still uncommitted deletion counted too.
Now only the proposer records a deletion, with the topic's ID, and the rule fails open otherwise. A refusal covers the whole request, so it needs all its topics to be recreated.

**What stays open.**

| Request | Why |
| --- | --- |
| The first one of a connection that the proxy opens late | Sarama sends no handshake, and each new `ClusterAdmin` sends these bytes on a new connection. A refusal would leave a recreated topic undeletable |
| AlterConfigs of librdkafka, kafka-python and Sarama | See the failed attempt |
| Their DeleteTopics if another leader has proposed the earlier deletion, or if it also names a topic that was not recreated | See the third regression |
| A deletion of a topic that was first created meanwhile, and a change of users and quotas | A refusal would fail plain use, such as a deletion by librdkafka of a topic that a producer has just created |
| DeleteRecords for the end offset, and deletions of offsets, of librdkafka, kafka-python and Sarama | They repeat none, and an append or a commit since the previous response is the ordinary case. No rule was tried for deletions of offsets by kafkajs |
| A commit without membership, and one that arrives after the coordinator has loaded its partition again | Consumers without membership share a group, so it needs a time for each offset. Not tried |

**Cost.** A Java client reconnects once per idle connection if another request has changed the subject, if the catalog's leader has started since, or for a deletion of records or offsets. With `retries=0` that call fails.
The rule for DeleteTopics needs format version 5, and fails one live call for a topic that was recreated while the connection was idle. kafkajs waits 300 ms for its retry. A commit updates one map entry, and each read of a socket copies one more field.

**Tests.** `held_admin_requests.*`, of which those with a proxy failed before, `idle_topic_changes.*`, `RecentChangesTest` and `LateGroupRequestTest`. `late_requests.delete_topics_behind_proxy` and `held_admin_requests.alter_configs_of_librdkafka` are expected to fail.
