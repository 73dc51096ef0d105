# Two restores of one backup assigned the same offsets (partly open)

**Found by** a model-made test of release 0.4.

**How it showed.** The backup's machine was 5 minutes ahead. Two restores within that time both continued at offset 500000000001.

**Cause.** The gap grows with the backup's age, which is the difference of two wall clocks and was clamped to 0.

**Fix.** The age counts from one day before the backup, and a backup from further in the future is refused.

**Still open.** A second restore on a machine whose clock is behind the time of the first continues at a lower offset. Two clusters share nothing but the backup, which a restore does not change, so
only a clock can order them. In one cluster, the end of the deleted topic could, which was not built.

**Cost.** The gap is 8.64 * 10^10 offsets longer.

**Tests.** `cases/restore_clocks.py`, whose second case is an expected failure.
