# kafka-python 2.3 stopped sending under a quota

**Found by** [a model-made test](../../experiments/testers-after-the-speed-work.md) on real processes.

**Symptom.** A producer stored 4 to 6 of 30 records in 20 s, under a quota that allows all in 11 s.

**Cause.** After a `throttle_time_ms`, the client's connection is not ready for that long. Its sender takes the timeout of its next poll from `connection_delay`, which is infinite for an open connection,
and not from `throttle_delay`. Without a request in flight, only the application's next `send` or the expiry of a batch wakes it. Its consumer polls with a timeout, and is not affected.

**Fix.** Produce 8, Metadata 8 and InitProducerId up to version 1 report no throttle time, except to Java and librdkafka. The node never relied on the client: the next request waits for the quota in any case.

| Option | Why not |
| --- | --- |
| Recognize the software name | kafka-python sends ApiVersions only on its first connection |
| No throttle time in any Produce version below 9 | kafkajs would lose its own throttling, which keeps its requests from timing out at the node |

**Cost.** The client's throttle metrics stay at 0, and its requests wait at the node, where the wait counts towards `request_timeout_ms`. A release of kafka-python that sends Produce 7 was not tested, and still gets the throttle time.

**Tests.** `ClientProfileTest`, and `kafka_python_quotas`, in which all 30 records are now acknowledged within its 20 s.
