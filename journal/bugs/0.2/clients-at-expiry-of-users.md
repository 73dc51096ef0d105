# The expiry of a node's users lost records of kafkajs, and failed commands

**Found by** a model-made test of [that expiry](users-of-cut-off-node.md), which had introduced both.

| Symptom | Cause | Fix |
| --- | --- | --- |
| In a cut of 45 s, five kafkajs producers lost 2 to 265 records of successful calls | The node closed connections with open appends, and [the retry skipped the new leader](kafkajs-loses-records-in-moves.md) | The Produce and Metadata requests that kafkajs can send are still answered, by the old copy of the users |
| Commands of a password user failed, although other listed nodes were healthy | The node answered 401, which is final | It answers 503, so the command tries the next address |

**Cost.** A deleted user with a certificate or an open connection can still get the names of nodes and topics from that node. We assumed that
it can store nothing, because the node has no peer. A model-made test of this fix stored 30 records, which had waited for a leader until the
link returned. The node now refuses those appends at once, with a retriable error.

**Tests.** `AuthorizationTest.nodeWithExpiredPolicyAnswersProducerOfKafkajs`, `AdminAccessTest.unknownUserIsRefusedFinallyOnlyByRecentPolicy`, and the
cases in `expired_users`.
