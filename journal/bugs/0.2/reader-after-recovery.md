# Our reader skipped records after a recovery

**Found** by a model-made test of the clients. `flotilla read --follow` had read offsets 0 to 199. A recovery kept 0 to 99, and 200
new records took 100 to 299. The reader printed 100 of them and kept running.

**Cause.** A cursor kept only its offset, and continued there at any leader.

**Fix.** After each change of its route, a cursor fetches its last batch again, and fails unless the last offset, the leader epoch
and the checksum are the same. If that offset is out of range, it fetches its own offset, and accepts the records only if the start
offset shows that retention has deleted the batch.

OffsetForLeaderEpoch, which stock consumers use, was the first idea. It names the topic and not its ID, so it would have reported a
deleted topic as a truncation or retried without end, and it needs a second kind of request in each fetch session.

**Cost.** One more Fetch and one more batch per partition after each election or move. After a move that batch comes from the source
group, so a reader of the tail waits if that group is down and the history is not copied yet.

**Tests.** `ReaderTest#failsIfARecoveryHasReplacedDeliveredRecords` and `#continuesAtANewLeaderAfterItsLastRecordHasExpired`.
