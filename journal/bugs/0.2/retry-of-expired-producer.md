# The retry of an expired producer was stored again

**Found by** reading the producer state's code. A model-made test on real processes showed it with Java and librdkafka.

**Symptom.** With a delivery timeout of an hour, no response for 15 minutes and over 8,192 producers on the partition, a producer's
first batch was at two offsets.

**Cause.** Sequence 0 without a row looks like a new producer. A later sequence got `UNKNOWN_PRODUCER_ID`, on which the Java client sends
the batch again under a new epoch. Refusing sequence 0 up to the highest expired ID would also hit live producers, forever.

**Fix.** If a producer can have expired and its batch has timestamps that are over 10 minutes old, `DuplicateFilter` searches the log for
a batch with that ID, epoch and sequence. If its records are equal, the retry gets its offset. Otherwise the batch is treated as before.
The clocks only decide whether to search. Later batches of that producer get a retriable error meanwhile, so that none overtakes it.

My first version failed its own test: the search took longer than the client's request timeout, so each attempt began another. The node now
remembers where its latest searches ended, which also serves [late retries](retries-behind-later-batches.md).

**Cost.** On a partition where producers have expired, the first batch of a producer that sends old timestamps waits for a search of the
log, for up to 10 s. No format changes.

**Limit.** The batch is still stored again if the search does not end in 10 s, waits over 1 s behind eight others, or is not made because the
timestamps are too recent. Refusing it then would stop every such producer of a large partition, and the state cannot keep all producers.
No client's default delivery timeout reaches this case.

**Test.** `ProducerMemoryTest.retriesOfExpiredProducerGetTheirOriginalOffsets`, which got a new offset before the fix.

**Case on real processes:** `duplicates.retry_after_eviction`.

**Failed attempt: a retriable error until the search is complete.** Only the log shows whether a forgotten producer has stored its first batch. A prototype
answered an unfinished search with `REQUEST_TIMED_OUT`, and continued it at the next attempt. These are single runs of librdkafka at its defaults, with one record
that is an hour old, on a partition of 500 MB. In both builds, producers expired after 10 s instead of 15 minutes.

| Producer | Search of 10 s | Prototype |
| --- | --- | --- |
| New to the partition | Stored after 2.8 s | Stored after 2.0 s |
| The same, with 10 ms per disk read | Stored after 10 s | Stored after 128 s |
| Expired, with a new batch and 10 ms per disk read | Stored after 20 s | Stopped with a fatal error after 128 s |

A producer that has never used the partition needs a scan of all of it. Even at the first rate, that exceeds Java's default delivery timeout from 30 GB. And
librdkafka [stops](blocked-idempotent-producers.md) if `UNKNOWN_PRODUCER_ID` follows a retriable error. The prototype thus stopped clients at their defaults,
without any fault, to protect a retry after 15 minutes without a response. Starting at the batch's timestamp would not bound the scan for old events.

`duplicates.retry_after_eviction_with_slow_search` is expected to fail.

**Later.** Release 0.4 [replaces this rule](../../decisions/identity-of-a-batch.md).
