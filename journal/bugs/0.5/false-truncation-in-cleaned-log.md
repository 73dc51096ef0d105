# After a recovery, the cleaner caused a false log truncation

**Found** by a model-made test of release 0.4.

**Symptom.** A recovery lost nothing, the keys of offsets 90 to 99 were updated above its gap, and the cleaner ran. OffsetForLeaderEpoch then answered 90, and a Java consumer at offset 100 stopped with `LogTruncationException`.

**Cause.** The search took the end of the last remaining record for the start of the gap. The cleaner's output spans the gap, so the state no longer had that start.

**Fix.** Each `Replace` records the starts of the gaps of recoveries and restores in the partition, and the search answers with the first one after the last remaining record.

Ending each output before such a gap would need no format, but the records before the gap can all be superseded, and a segment cannot be empty.

**Cost.** Format version 5, and 8 bytes per gap of a cleaned partition. A gap that a pass has spanned before `upgrade finish`, or before a later recovery, stays unknown.

**Test.** `cleaned_epochs.epoch_end_after_recovery`.
