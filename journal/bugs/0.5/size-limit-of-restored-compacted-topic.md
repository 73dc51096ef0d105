# A restored `compact,delete` topic lost keys to its size limit

**Found** by a model-made test of release 0.4.

**Symptom.** A topic with a limit of 32 MiB never exceeded 28 MB. Its backups had saved 108 MB of updates of one key before the source cleaned them. After the restore, 3 of its 105 keys remained.

**Cause.** The restored partition has the uncleaned history, and the size limit deleted its oldest segments. The cleaner could not run first, because ages begin again.

**Fix.** In a compacted topic, the segments before the last gap of a restore or a recovery count against no size limit until the cleaner has passed that gap and removed the tombstones before it. A recovery can bring back superseded records in the same way.

| Option | Result |
| --- | --- |
| Begin a generation whenever the saved size exceeds the limit | It does nothing for the backups that exist |
| Suspend the limit until then | New appends could fill the disk during the day for which tombstones stay |
| **Raise the limit by the size of that history** | The history is deleted only when the new records alone exceed the limit, and then the source would have deleted it too |

**Cost.** Until then a partition can exceed its limit by the size of that history. It needs no format. A restore still needs disk space for all that the backups have saved.

**Tests.** `restored_size_limits.keys_below_size_limit` and `RetentionPolicyTest.historyBeforeResumeGapIsExemptFromSizeLimitUntilItIsCleaned`.
