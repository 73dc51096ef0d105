# A mirror that lagged by more than `delete.retention.ms` kept deleted keys

**Found by** a model-made review of release 0.4, whose manual named the limit.

**How it showed.** A key was mirrored and then deleted, and the source removed the tombstone between two runs. The second run succeeded, and the copy kept the value.

**Cause.** Kafka does not report which tombstones it has removed, and the mirror took each gap for superseded values.

| Option | Result |
| --- | --- |
| Stop at a gap if the last mirrored record is older than the retention | Not built. A first copy of an old log could never be restarted, and producers choose timestamps |
| Store the time of the last catch-up in the target | Not built. It changes a format, and stops copies that have missed nothing |
| Compare the keys after catching up | Not built. A restart would forget the doubt |
| Compare the keys before importing past a doubtful gap | Chosen. It is exact, and needs no state |

**Fix.** A gap is safe if this run had caught up, or had found the copy empty, within the retention, and has read the settings without a break since. Otherwise `KeyComparison` reads both logs,
and looks for a key with a value in the target and no record in the source. Such a key fails the topic. It remembers the uncopied records on which its result depends, and runs again if a gap has one.
Keys that exceed a quarter of the heap take several passes.

**A wrong first version** read the source in offset order. `CompactedSourceTest` broke it at seed 710: the comparison saw a value, and two passes then removed it and its tombstone before the comparison got there.
It now reads the uncopied records first, because a value that exists afterwards shows that its tombstone had not been removed.

**Cost.** A mirror that restarts before a gap reads that partition once in both clusters. The partitions that share its thread wait, and the lag shows it. That includes a Flotilla source whose gaps
stem from mirrored transactions. A mirror that finds a deleted key cannot repair the copy, because no offset is free for a tombstone.

**Tests.** `tombstone_removed_between_runs` of `cases/mirror_compaction.py`, and `CompactedSourceTest`.

A model-made test of the fix paused one mirror while a second copied the tombstone, and the first then failed the topic. A failure now counts only if the target still ends where the cursor does (`cases/mirror_false_failures.py`).
