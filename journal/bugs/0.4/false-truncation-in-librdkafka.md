# librdkafka reported a truncation that did not happen

**Symptom,** once in eleven runs of the [model-made check of the promises](../../experiments/promises-of-0.4.md), with librdkafka 2.13.2 and `auto.offset.reset=error`. Seconds after all nodes had rebooted, a consumer received
offsets 7398 and 7399, and then stopped with "Partition log truncation detected at offset 7400 (leader epoch 4): broker end offset is 7399 (offset leader epoch 3)". Nothing was truncated: both records stayed in the log.

**The node's answer was right.** It repeats the epoch of the request, so the client had asked where epoch 3 ends. Offset 7399 was appended after the reboot, and is by the client's own message of epoch 4.

**Cause,** inferred from librdkafka's `rdkafka_offset.c`, without a trace of the requests. Its handler of OffsetForLeaderEpoch compares the answer with the position that is to be validated when the answer arrives, not with
that of the request. A Fetch that was already in flight had moved the position into epoch 4. The node did not serve that Fetch with an outdated epoch, since `PollingReader` refuses those as Kafka does.
With another reset policy, the same code seeks back to the end of the old epoch, so it repeats records and skips none. Kafka gives the same answer to that request; it was not run.

**Why the server is unchanged.** Consumers read only committed records, so a node could answer with the end of the log wherever no recovery lies between. But the true end of an epoch is also how a consumer notices
a [recreated topic](../../decisions/offsets-of-a-recreated-topic.md). That would exchange a rare repeat for skipped records. Delaying the Fetch until the client has validated needs state across requests that the protocol does not have.

There is no expected-failure test, because the order of the client's threads decides.
