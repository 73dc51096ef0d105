# A batch is stored only when it is known to be new

**Problem.** Model-made tests on real processes showed three guesses in release 0.3:

- The first batch of an [expired producer](../bugs/0.2/retry-of-expired-producer.md) counted as new if its timestamps were recent, or if a search
  of 10 s had not found it. Its later batches got `UNKNOWN_PRODUCER_ID`, which [stops librdkafka](../bugs/0.2/blocked-idempotent-producers.md) on a retry.
- A renumbered batch counted as new [after 32 epochs](../bugs/0.2/retry-after-many-epochs.md).
- A [refused repeat](../bugs/0.2/partly-expired-batch.md) got `UNKNOWN_SERVER_ERROR`, which librdkafka reports as not persisted. An application that
  trusts this sends stored records again.

## Expired producers

Expiry now frees memory and changes no answer. A producer's state has three forms:

| Form | Size | Its next batch |
| --- | --- | --- |
| Row | 64 bytes and an index | As before |
| Entry: ID, epoch, last sequence and newest batch | 24 bytes in a sorted, immutable array | Makes it a row again when it is applied, without a read |
| Dropped: only the highest such ID of each issuing group, and one offset | Constant | The leader searches the log backwards from that offset, and commits `RestoreProducer` |

Applying refuses the batch of a producer that can have been dropped. So safety does not depend on the leader's check, which an expiry in
the log can overtake. A search has no time limit. Its append gets `REQUEST_TIMED_OUT` after 5 s, and the retry finds the restored row.

| Option | Outcome |
| --- | --- |
| Accept any sequence without state, as Kafka does | Not built. It stores repeats, and librdkafka infers the delivery of a refused predecessor |
| Search without entries | Built for 0.3: 128 s for one batch on 500 MB with slow reads, and librdkafka stopped afterwards |
| Skip the search if the timestamps exceed all stored ones | Not built. Sarama sets new timestamps in a retry |
| A Bloom filter of the dropped IDs | Not built. It excludes more new producers per byte, but cannot continue a producer whose batches retention has deleted |
| **Entries, then a search whose result is committed** | Chosen |

I assumed that a new producer has a higher ID than every expired one. But each node keeps a block of 1,000 IDs without a time limit, so in a large cluster
most new producers would have searched the whole log. A node now discards its block after 5 minutes. The bound is per issuing group, because one
group with a wrong clock or a recovery issues far higher IDs than the others.

A seal carried only the rows that had changed since the Prepare. If such a row had expired too, the destination kept the outdated one. The seal now carries the
whole table in that case.

## Renumbered batches

The bound of 32 epochs is gone. A count of refusals would be a guess too, because the node does not know which responses have arrived.

| First batch of an epoch | Answer | Why |
| --- | --- | --- |
| Equals one of the five latest | A permanent error. For librdkafka its own code -192, `_MSG_TIMED_OUT` | In `rd_kafka_handle_Produce_error`, only that code is permanent, possibly persisted and not fatal. A retriable error would block the partition for 300 s |
| Begins with a suffix of one | `REQUEST_TIMED_OUT` | Its leading records have just timed out, so the other stored ones soon do. The client then sends the new records alone: all 1,000 in the test, which failed before. [A steady producer needs an exception](../bugs/0.4/timeout-cycle-of-librdkafka.md) |

The check for an unapplied original scanned the group's whole queue for each such batch, which is quadratic under overload. `PendingEpochs` indexes each queued
batch at most once, and only when a check asks. Its effect on a surge was not measured.

## Cost in availability

- A dropped producer, or an older one that is new to the partition, waits for a search, in the second case of all the log below the offset. A node runs 16 searches
  at once. A failed read or a new leader starts a search again. That needs more expired producers than a partition has entries.
- A producer whose batches all have equal records and timestamps is refused after its first error, until it sends another batch or restarts.
- Before `upgrade finish` there are no entries. Every producer that can have expired is searched for, and a batch that follows its last stored one fails in
  librdkafka unless the connection shows a first attempt. The producer continues. The retry of a first batch is verified without a proposal, which an expiry could overtake.
  The single bound of that format stays in force until retention passes it.

## What remains

| Case | Why no answer is right | Kafka |
| --- | --- | --- |
| Retention has deleted the original, and the producer was dropped or has renumbered the batch. The retry is stored | The node then has the same state and gets the same request as for a new batch, whose refusal would have to last forever. Bounded state must reach this point | Stores it |
| Sarama's retry mixes stored and new sequences, and fails | [A response has one offset](../bugs/0.2/permanent-errors-of-idempotent-producers.md) | The same error |
| librdkafka reports no offset after its own request timeout | It has discarded the response that has the offset, and the node cannot know that | Not run; the inference is in the client |

## Tests

`ExpiredProducerTest`, `ProducerMemoryTest` and `PendingEpochsTest`. On real processes: `duplicates.*_short_expiry*`, `renumbered_batches.retry_after_many_epochs` and
`backlog_behind_partly_expired_batch`. Random runs expire and drop producers under load, and send renumbered batches: 1,171 expiries and 889 refusals in
100 seeds. The defects `store-renumbered-batch` and `skip-producer-search` fail the first seed.
