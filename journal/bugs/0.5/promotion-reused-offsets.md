# A promotion gave new appends the offsets of unmirrored records

**Found by** a model-made review of release 0.4, whose design had chosen it.

**How it showed.** After `mirror promote`, offset 100 meant one record at the source and another at the standby. A consumer that stored its offsets elsewhere skipped the new ones.

| Option | Result |
| --- | --- |
| Stay dense after an earlier `mirror --once` | Not built. It proves nothing about later appends |
| Import a gap, and then end the imports | Not built. It needs no new format, but races with the mirror |
| Always leave a gap | Not built. A planned migration could not keep dense offsets |
| Leave a gap in `EndImports`, unless the command has just asked the source | Chosen |

**Fix.** From format version 5 on, a promoted partition continues [at least](remaining-gaps-of-promotions.md) 5 * 10^11 offsets later, in the same log entry as the fence. `mirror promote --source` copies the rest,
and stays dense only if the source's end offsets have not changed meanwhile.

**Cost.** Kafka's tools show the gap as lag until a group commits above it. A producer that appends at the source after `promote --source` still takes the same offsets.

**Tests.** `MirrorScenarioTest`, `group_crosses_gap_of_promotion` of `cases/imported_partitions.py`, and the moves of `cases/mirrors.py`.
