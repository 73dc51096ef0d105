# `flotilla append` could not write short records to a topic with `max.message.bytes`

**Found by** a model-made test of release 0.4.

**How it showed.** With a limit of 64 KiB, 2,000 lines of 100 bytes failed with `MESSAGE_TOO_LARGE` at line 1. So did the library.

**Cause.** The producer fills batches up to 256 KiB, and took the refusal of a batch for that of its records.

**Fix.** If all batches in flight were definitely refused, it divides them again, at half the size of the first. Only a single record is refused. Reading the setting instead would need a request per topic, and miss a change.

**Cost.** The size is forgotten when the partition's queue is empty, so each burst above the limit takes one refused round trip per halving: two for 64 KiB.

**Test.** `append_limits.short_lines_with_batch_limit`.
