# A replica never caught up while retention deleted segments

**Found by** a model-made review, and reproduced on real processes.

**Symptom.** Under 10 MB/s of appends, a retention of about 10 s and `max_transfer_rate 1M`, each round of a learner or a voter began 100 MB behind.

**Cause.** Copies are guaranteed the append rate plus a margin. `LoadMeter` took that rate from the growth of each partition, so a second with a
deletion counted as one without appends. The error exceeded the margin.

**Fix.** Such a second counts the appended records at the mean size of the stored ones.

**Tried and dropped.** Ending a round at once when only deleted segments remain shortened two simulated catch-ups from 32 and 18 s to 19 and 14 s,
but was not needed. Retrying deleted segments last changed nothing.

**Still open.** A replica cannot gain on data that arrives faster than it copies. Twenty moves into its group, at a cap of 4 MiB/s, did not show that.

**Cost.** None.

**Tests.** `CatchUpScenarioTest.learnerCatchesUpAtLowCapWhileRetentionDeletesItsBacklog`, and the case `full_disks.catch_up_under_retention`.
