# The leading gap of a recreated compacted topic expired

Found by a model that checked the promises on real processes. No release had it.

**Symptom.** A topic with 100 records was deleted, and created again with `cleanup.policy=compact,delete` and an age limit. It stayed empty for longer than that limit, and its start offset rose from 0 to 100.
A librdkafka consumer that resumed at offset 50 got `OFFSET_OUT_OF_RANGE`, was reset to the end, and missed the 10 new records. With the policy `delete` it got them.

**Cause.** A compacted partition expires by offset, not by whole segments, and its ages cover gaps too.

**Fix.** Its start offset rises only if a segment has offsets below the new one. **Cost:** two passes over the partition's list of segments per check while an expired gap leads it.
Once the first real record expires, the gap goes with it under either policy, and a consumer in it has then missed a record anyway.

**Test.** `RecreatedTopicScenarioTest.leadingGapOfCompactedTopicDoesNotExpire`.
