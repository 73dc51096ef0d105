# librdkafka waited for its reconnect backoff after several faults (open)

**Found by** `producer_epochs.faults_in_mixed_cluster`, which failed 2 of 5 runs of [the full suite](../../experiments/full-suite-of-0.5.md).

**Symptom.** 5 s after the last fault, a producer with a delivery timeout of 1.2 or 3 s still failed over a tenth of its records.

**Cause.** Three runs of that case with 12 librdkafka producers passed on a slower machine. With its faults as close together as on a fast one, 2 of 4 rounds had a producer that stalled for almost 7 s after the last kill.
Their debug logs show the wait for `reconnect.backoff.ms`, which doubles at each connection, up to 10 s, and is reset only after 10 s without one (`rd_kafka_broker_update_reconnect_backoff`). Producers with a maximum of 100 ms had no such stall.
A node without peers refuses Metadata and closes the connection, so that the client asks another node. A pause of its followers and an isolation cause about seven connections, and the node is then elected.
A kill raises the backoff too, which no server can prevent. Release 0.4 has the same closure, and neither the upgrade nor 819951cb, the first suspect, had a part in these stalls. The original failures have no client logs, so their cause is inferred.

**A failed attempt.** A node closed librdkafka's connection only at its third refusal. One run each, of five pauses and seven isolations with six producers at their defaults, on busy CPUs:

| | Connections | Highest backoff of each producer | Stall at a single isolation |
| --- | --- | --- | --- |
| Closure at the first refusal | 278 | 5.6 to 10 s | About 2 to 2.5 s |
| At the third | 248 | 6.1 to 9.8 s | About 2.2 to 3.4 s |

It was removed. Without any closure, the client keeps asking the node that it has used last (`rd_kafka_broker_weight_usable`), which can be cut off permanently.

**Test.** The case is unchanged, and can still fail.
