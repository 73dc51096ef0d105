# Sarama stored no commit at its defaults

**Found by** the compatibility tests, whose driver then avoided it. A model-made test on real processes showed the skipped records.

**Symptom.** `Consume` and `Close` returned no error, the group had no offset, and after a restart it skipped to the end.

**Cause.** Without `Consumer.Offsets.Retention`, Sarama 1.22.1 sends OffsetCommit version 1 whatever the node advertises. The node closed
the connection, which Sarama does not report by default. Kafka's generated classes no longer have that version.

**Fix.** `OffsetCommitV1` converts the request to version 2, from which it differs by a timestamp per partition and the missing
retention. Flotilla uses neither. The responses are equal. It costs one copy of the request, and no format changes.

**Tests.** `GroupVersionsTest.commitOfVersionOneIsStored` (a closed connection before the fix), and `system-tests/compatibility/run clients`, whose
driver no longer sets a retention.

**Case on real processes:** `false_results.sarama_commits`.
