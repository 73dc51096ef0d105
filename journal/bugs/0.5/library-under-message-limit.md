# The client library still fails valid records under a low message limit (open)

**Found by** a model-made test of the library's division of refused batches, on real processes.

| Symptom | Cause, from the code | Left to try |
| --- | --- | --- |
| With two oversized batches in flight, nothing is stored until the timeout | `ProduceErrors.deferRefusal` remembers one sequence, so the two defer each other, and the library never sees `MESSAGE_TOO_LARGE` | Defer no refusal for this library, which does not need it |
| One oversized record fails the valid ones behind it | `PartitionQueue.failWindow` fails every batch of the window | Return the refused batches behind the first to the queue |

**Tests.** The cases of `deferred_refusals` and `oversized_records` are expected to fail.
