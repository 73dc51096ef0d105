# kafkajs reported success for requests without records (partly open)

**Found by** a model-made test of release 0.4, with 48 producers, TLS and a round trip of 60 ms.

**Symptom.** In a rolling restart, calls of one record resolved with `[]`, and stored nothing. Once, after a lost majority, a producer lost all its 1,023 later calls.

**Cause** (traced in the client). If a connection closes during a metadata refresh, `BrokerPool.refreshMetadata` gives another broker object the closed node's ID. That object then finds no partitions under its ID, and sends a Produce
request without topics. The node answered it with success.

**Fix.** Such a request from a client that can be kafkajs ends the connection; a response has no field for an error. The client refreshes and repeats the call, or reports its failure. No correct call of kafkajs sends one.

**What stays open**, also after [a later attempt](split-calls-of-kafkajs.md). `sendBatch()` looks up the leader of each topic separately, and awaits a connection in between. If a refresh names another node meanwhile, the call becomes two requests. After one of them has failed, the retry
skips the node that has answered, and its other topic is lost. That took a group without a majority and a link with delay, in about one outage of two. No node sees both halves. Two ways to make it rarer are left to try:
all nodes name the same successor for a client, and none sends it away for a group that has no leader anywhere. A node cannot tell the latter from its own failed link yet, because a dead node counts as offline only when no route names it.

**Cost.** None for a correct client.

**Tests.** `KafkajsErrorsTest.requestWithoutPartitionsDoesNotSucceed`. `kafkajs_losses.one_record_per_call_in_restarts` depends on a race.
