# A restore made no progress on a slow link

**Found by** a model-made test of release 0.4.

**How it showed.** 16 MB in 8 partitions need 32 s at 4 Mbit/s. The restore failed after 70 s with "no progress for 60 s".

**Cause.** Eight workers each sent 896 KiB at once. Together they needed longer than the timeout, so all failed, and were repeated whole.

**Fix.** `ImportWindow` halves the concurrent imports when one fails after 2 s or more, and adds one for each that succeeds sooner while the window is full. Longer timeouts would have delayed every failover.

**Cost.** A silent leader reduces the window too, until imports succeed again. One import must still fit its timeout, which takes about 1 Mbit/s.

**Test.** `slow_restore_links.restore`.
