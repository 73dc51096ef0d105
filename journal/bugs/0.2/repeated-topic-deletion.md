# A repeated deletion reported a topic as absent that still took appends

**Found by** a model-made check of recorded histories, on real processes.

**Symptom.** An owner was cut off from the catalog, so a deletion got status 503. Its retry by name got 404, and the owner then acknowledged an append.

**Cause.** The topology omits a topic from the start of its deletion, and the node answered from the topology.

**Fix.** The node passes such a request to the catalog without a topic ID. It can delete nothing there, and waits for the earlier deletion.
`flotilla topic delete` first describes the topic, and that error now says that the deletion is pending.

**Cost.** The deletion of an unknown topic takes one more call to the catalog.

**By topic ID.** A model-made test of this fix repeated Kafka's request by topic ID, and got `UNKNOWN_TOPIC_ID`, because the node no longer has the name.
It now passes the ID with an empty name, which no topic has, and the catalog looks for that ID among its pending deletions. No ACL applies without a name:
the request changes nothing, and its answer shows only that the ID is in use, as an authorization error did before. A catalog leader of release 0.2 gives the former answer.

**Tests.** `TopicScenarioTest.nameIsReservedUntilEveryOwnerHasDroppedItsPartitions` and `deletionWithoutNameOnlyWaitsForEarlierDeletionOfThatId`, and the cases
`pending_deletions.retry_by_name` and `retry_by_id`.
