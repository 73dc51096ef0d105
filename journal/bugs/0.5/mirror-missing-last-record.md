# The mirror judged a missing last record by the present cleanup policy

**Found by** model-made tests of release 0.4.

**How it showed.** A recovery of a compacted source lost 100 mirrored records, and the mirror printed "Caught up". A topic that was cleaned and then changed to `delete` gave "was truncated" at every start.

**Cause.** Any missing record of a compacted topic counted as cleaned, and none of another topic.

**Fix.** The shape of the log decides. Kafka fills a truncated log without a gap, and Flotilla continues 5 * 10^11 offsets later. So a short gap at a keyed record is the cleaner's work, and anything else is a loss.
Storing that a topic has been compacted was rejected, because the policy can change twice while no mirror runs.

**Cost.** A false failure if a recovery lost nothing, and the last mirrored record was cleaned, both while no mirror ran. A Kafka log that is truncated, filled again and cleaned in that time still passes, unless a key is missing.

**Tests.** `source_that_lost_compacted_records` and `cleaned_last_record_before_policy_change` of `cases/mirror_compaction.py`, and `PartitionCursorTest`.
