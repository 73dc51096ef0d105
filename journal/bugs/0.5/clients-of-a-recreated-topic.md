# Four clients misread a recreated topic or fail in it (partly open)

**Found by** a model-made test of fd9fb124 on real processes. Each case failed 2 of 2 runs, and passed its control run. The third had no attempt at a fix, for lack of time.
The first two are costs of the [leading gap](offsets-of-a-recreated-topic.md), and 0.4 passes them. The other two fail on 0.4 too.

| Symptom | Cause | Left to try | Expected failure |
| --- | --- | --- | --- |
| A GlobalKTable had 105 keys after its topic of 100 was replaced by one of 5 | Streams seeks to its checkpoint without a leader epoch, and wipes its store only at `OFFSET_OUT_OF_RANGE`. The gap makes each old position valid | Fixed unless a recovery, a restore or a mirror is involved, see below. For those, store the gap's end with the partition | `global_tables.restart_after_recovery_and_recreation` |
| kafka-python 2.0.2 stayed at position 0 of an empty partition with the end offset 100 | Fetch 4 gets no empty batch for a final gap, because that client raises an error at one | Nothing exact, see below | `empty_successors.read_to_end_offsets` |
| Idempotent Sarama stored 0 of 10 records | Its 100 retries have no backoff, and took 0.6 to 3.5 s, less than the 5 s before a [resumption](resumed-producers.md). The gap's lowest sequence is then never sent again | Delay the responses in a gap | `resumed_sarama.records_after_recreation` |
| A librdkafka member with `latest` got 0 of 150 records after its only topic was absent for 60 s | By reading: it sends no heartbeats without a topic, and the names of its deleted topics expire with its session | Fixed while the coordinator stays, see below. Store those names in the group's log | `absent_topics.restart_of_coordinator_after_session_timeout` |

**Fix of the GlobalKTable.** A Java client whose ID ends with `-global-consumer` gets `OFFSET_OUT_OF_RANGE` at every position above 0 and up to the end of the leading gap, so Streams wipes its store and stops, as on 0.4.
It never gets such a position from the new topic: while a partition has only the gap, its latest offset is 0, and Fetch omits the empty batch. A longer gap would have changed the offsets of all clients.
Its position 0 stays valid if DeleteRecords removes only the gap. That holds whenever no stored batch begins below the start offset, because a client at 0 has copied nothing.

No partition stores the end of that gap, so it is the base offset of the first segment, which compaction keeps. A mirror, a restore and a recovery that has lost moved history can leave the same layout, and there a wipe could destroy the last copy of a record.
So the rule needs the start offset 0, a topic without an import, an end offset below every resume offset, and a group that knows no recovery. The end offset alone does not exclude lost history, because such a partition has no resume gap while it is read-only.

The cost is that another Java consumer with such an ID is reset by its policy in a recreated topic, and with `latest` skips records. Streams' default ID has a UUID too, but requiring it would exclude every application that sets `client.id`.
The tests are `PredecessorPositionScenarioTest`, `ListOffsetsHandlerTest`, `global_tables.restart_after_recreation` and `.valid_checkpoints_in_recreated_topic`.

**Fix of the absent topic.** When the coordinator removes a member without LeaveGroup, it keeps the names of that member's deleted topics. The next JoinGroup of the group that names such a topic, once it exists, stores offset 0 for it.
The names are in memory only, at most 256 per offsets partition, because no stored record outlives a group without members and offsets. Keeping the member instead would delay each rebalance and the deletion of its group.
The cost is that a crashed member's replacement also reads the successor from its start. The tests are `PendingSubscriptionsTest` and `absent_topics.only_topic_absent_beyond_session_timeout`.

**A fix of the empty partition, undone.** 334e8298 reported the end offset as the earliest one, up to ListOffsets 3, for a partition that has only a gap. kafka-python then reached the end.
But Sarama compares its position with the earliest offset, and its groups reset to the newest: a model that tested the fix saw 9 and 11 of 240 records skipped after a restore. That is worse than the wait, and these clients send the same versions.
`sarama_positions` has its cases. `OFFSET_OUT_OF_RANGE` for a position in the gap would skip records in the same way.

**After DeleteRecords (open).** A model that tested the first two fixes showed that neither holds once DeleteRecords has raised the successor's start offset (2 of 2 runs each). At the gap's end it makes the old checkpoint valid,
and it puts the stored offset 0 out of range. No fix was tried. Storing the gap's end with the topic, and beginning one offset later, would cover the first.
