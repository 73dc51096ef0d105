# A recovery served an append that a later leader had replaced

Found by a model-made review, and reproduced on real processes.

## Symptom

A leader stored an append that reached no follower, and was killed. The other voters acknowledged another append at that offset, and were then lost.
After `group recover`, the first append was served at the offset of the acknowledged one.

## Cause

The survivor of a data group applies its whole log, because its disk is the same whether the lost voters have acknowledged an entry or replaced it.
That was taken for proof that no fix exists. But the catalog's leader had received the reports of the later leader.

## Fix

A leader reports the last committed entry of each of its latest eight terms. The controller passes the last such report to the survivor, which
drops the entries of earlier terms that this history excludes (`SupersededEntries`). That leader would have truncated the same entries.
Nothing is dropped if the history is of another generation, or contradicts an entry that the survivor knows to be committed.

## Limits and cost

The report is in the memory of the catalog's leader. [Without it](limits-of-recoveries.md), the survivor keeps its whole log.
A report grows by up to 196 bytes per leadership, from format version 3 on.

## Tests

`LostOffsetsScenarioTest.dropsEntriesThatLaterLeaderHasReplaced` and the case `recoveries.uncommitted_append_at_lost_offset` failed before the fix.
