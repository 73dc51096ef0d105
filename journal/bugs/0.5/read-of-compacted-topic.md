# `flotilla read` of a compacted topic ended without most keys

**Found** by a model-made test of release 0.4.

**Symptom.** All 600 keys got new values while the command's output was not consumed, and the cleaner removed the old ones. It exited with 0 and 9 keys.

**Cause.** It fixed its end offset at the start, and the superseding records were above it.

**Fix.** If a range had fewer records than offsets, the command continues to the present end, until a range is complete. The library's reader is unchanged, because its caller names the range.

**Cost.** One more lookup of the end offset for a partition with a gap, whose output can include records that were appended during the command.

**Test.** `slow_compacted_copies.update_during_read`.
