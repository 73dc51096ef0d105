# Bulk producers starved those with short timeouts

**Found by** a model-made test of the [early refusal](recovery-after-surge.md), with links of 100 Mbit/s.

**Symptom.** Beside five kcat producers, a Java producer with `request.timeout.ms=1000` got 0 and 7 of 800 appends acknowledged. One at its defaults got all, after about 700 ms.

**Cause.** Clients with a timeout of 30 s are never refused, and kept the backlog above the size and the age at which the others are.

**Fix.** Only batches with a timeout below 20 s count for the size. They are the ones that a timeout repeats.

**Limit.** If other clients delay the commits by more than a producer's timeout, it still times out.

**Tests.** `BacklogScenarioTest.backlogWithLongTimeoutsRefusesNothing`, and the case `congested_clients.append_beside_backfill`.
