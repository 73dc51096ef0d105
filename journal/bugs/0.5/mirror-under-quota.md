# Under a Kafka quota the mirror never caught up

**Found by** two model-made tests of release 0.4.

**How it showed.** With 100 kB/s it stayed at 1 MB of 4 MB, and with 2 MB/s it copied 21 to 42 MB of 60 MB in 150 s.

**Cause.** Kafka answers a throttled Fetch without partitions. The mirror took that for a network error and reopened its cursors, whose checks used up the quota.

**Fix.** It repeats the Fetch after the delay that the source has asked for, which no longer counts against the timeout, and names the quota in `problem`.

**Cost.** None.

**Tests.** `cases/mirror_quotas.py`.
