# A retry that is older than the five retained batches

**Found by** two model-made tests, of the Kafka protocol and of client histories, on real processes.

**Symptom.** The idempotent Java producer, at its defaults, stored acknowledged records twice and behind newer ones. One more
record failed after 120 s although it was stored, and its partition took no append of that producer meanwhile. It took a leader
whose responses were lost, and a move or any other reason to refresh the metadata.

**Cause.** The server assumed that a retry is one of the producer's five latest batches. The Java client limits its requests per
connection, not per partition: once it knows a new leader, it sends any number of later batches there. The late retry got
`OUT_OF_ORDER_SEQUENCE_NUMBER`, and on that error the client raises its epoch and sends the rest again under new sequences
(`TransactionManager.canRetry`).

**Fix.** If a batch's first sequence precedes the oldest retained batch, `SequenceSearch` finds the stored batch in the log, whose
headers have the producer, the epoch and the sequence. `RetryVerifier` then compares the records as for any retry. If the batch
cannot be found or read, the answer is `REQUEST_TIMED_OUT`, which starts no new epoch.

| Option | Outcome |
| --- | --- |
| Retain more batches | Not built. The client has no bound, and the rows would change their format |
| Only answer `REQUEST_TIMED_OUT` | Not built. It prevents the duplicates, but stored records fail, and the partition stalls for 120 s |
| `DUPLICATE_SEQUENCE_NUMBER` | Not built. It acknowledges records that nobody has compared |

**Cost.** No format changes, and other appends pay nothing. A late retry reads about twice the log between the original and the
oldest retained batch at worst, and a few blocks if the producer writes often. A search ends after 10 s, and a node runs eight at a time.

**Tests.** In `ProducerScenarioTest`: `retriesBehindManyLaterBatchesGetTheirOriginalOffsets`,
`lateRetryIsFoundAmongBatchesOfOtherProducers` and `lateRetryOfBatchThatRetentionDeletedHasUnknownOutcome` got
`SEQUENCE_CONFLICT` before the fix. `lateBatchWithOtherRecordsIsRefused` shows that the search acknowledges nothing else.

**Case on real processes:** `duplicates.move_while_responses_are_lost` and `duplicates.move_while_leader_hangs`.
