# The lag stayed near 0 behind an open transaction

**Found by** a model-made test of release 0.4.

**How it showed.** `lag_ms` was below 200 for 20 s, while one open transaction kept 1,000 acknowledged records from the target.

**Cause and fix.** The last stable offset counted as the source's end. The high watermark does now.

**Cost.** None, but a long transaction shows as lag.

**Tests.** `lag_behind_open_transaction` of `cases/mirror_reports.py`, and `PartitionCursorTest.openTransactionCountsAsLag`.
