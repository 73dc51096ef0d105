# The client library failed valid records under a low message limit (partly open)

**Found by** a model-made test of the library's division of refused batches, on real processes.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With two oversized batches in flight, nothing was stored until the timeout | `ProduceErrors.deferRefusal` remembered one sequence, so the two deferred each other, and the library never saw `MESSAGE_TOO_LARGE` | It remembers five, the window of an idempotent producer |
| One oversized record failed the valid ones behind it | `PartitionQueue.failWindow` failed every batch of the window | If all batches were definitely refused, only that record fails, and the others are sent again with its sequence |

**Not built.** Deferring no refusal for this library would save a backoff, but leave the fault for every other client that repeats several batches at once.

**Cost.** Each halving of a batch, and each oversized record, takes one more round trip and a backoff of at least 10 ms.

**Tests.** `ProduceErrorsTest.retryOfEachPipelinedBatchGetsItsDeferredRefusal`, `ProducerTest.refusesOnlyTheOversizedRecords`, the cases of `deferred_refusals`, and `oversized_records.appends_behind_oversized_record`.

## Not fixed

A model that tested the fix found that the whole window still fails, with an unknown outcome, if one of its attempts has met a closed connection. Nothing was lost or stored twice.
The refusal does not prove that the earlier attempt stored nothing, because the limit can have been lowered since, so sending the later records with other sequences could duplicate them.
Left to try: repeat them with their own sequences, and take a reported gap as that proof. `oversized_records.oversized_records_at_leader_changes` is expected to fail.
