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

**What stays open.** Take a client that does not repeat a failed call, and whose connection is new or has been idle while another client changed the topic. Its live request and a held one give the node the same bytes at the same times.
A refusal would fail plain use without any proxy, such as a deletion by librdkafka of a topic that `flotilla` has just created. So librdkafka, Sarama and kafka-python keep only the probe. So do commits and deletions of consumer offsets,
whose subjects the catalog does not track; no fix was tried for those.

**Cost.** A Java client reconnects once per idle connection if another request has changed the subject, if the catalog's leader has started since, or for DeleteRecords. With `retries=0` that call fails. Each read of a socket copies one more field.

**Tests.** `held_admin_requests.*`, of which the four with a proxy failed before. `late_requests.delete_topics_behind_proxy` is expected to fail.
