# librdkafka kept timing out after an outage

**Found by** `producer_epochs.recovery_with_longer_timeouts`: 12 to 24 s after its links had returned, a producer still failed 183 of 435 records. Fsyncs took 300 ms.
The case had failed on a saturated machine, and load was the first guess. The client's debug log shows a cycle that needs none.

**Cause.** After an outage, the oldest records of a steady producer are about to time out, and librdkafka gives the request only the time that is left to them.

1. The whole backlog is sent as the first batch of a new epoch. The node stores it, but the client has given up before the commit.
2. The leading records time out. The rest is sent again in the next epoch, with new records.
3. The node answers `REQUEST_TIMED_OUT` [until all stored records have timed out](../../decisions/identity-of-a-batch.md#renumbered-batches), which takes one whole delivery timeout.
4. The new records have aged meanwhile, so the state is that of step 1.

Only a commit that beats the remaining time, of at most a second, ended the cycle. Each round costs `message.timeout.ms`, by default 5 minutes.
Release 0.3 failed the batch in step 3, which emptied the backlog, so the retriable answer of this release had introduced the cycle.

| Option | Result |
| --- | --- |
| Always fail the overlapping batch, as 0.3 did | One lost response fails a backlog that has most of its time left (`backlog_behind_partly_expired_batch`) |
| Store only the new records, and acknowledge the batch | Not built. It guesses the identity of records, and a response has one offset |
| Decide by the timestamps of the first new record | Not built. Applications set them, and the node does not know the client's timeout |
| Fail it if the stored batch has itself begun a raised epoch | Chosen. That is step 1, and needs no state. Both answers refuse, so neither can store a duplicate |

**Cost.** The new records of that one batch fail with `_MSG_TIMED_OUT`, although they were not stored.

**Measurement.** Ten producers with timeouts of 3 to 9 s sent 50 records/s each through an outage of 12 s. Before the change 6,707 of their records timed out, and at most 1,125 of one producer;
after it 4,926 and 800. These are single runs on a busy machine, the first with the client's debug log. Both passed the case's check, which begins 12 s after the outage.

**Test.** `ProducerScenarioTest.overlapIsPermanentErrorIfStoredBatchHasBegunEpoch`.
