# The age marks of a compacted partition grew without a limit

**Found** by a model-made test of release 0.4.

**Symptom.** Partitions of one key, whose segments closed every few seconds, gained 74 marks each in 180 s.

**Cause.** A mark was dropped only below the start offset, which compaction never raises.

**Fix.** Within an output of the cleaner, only the first and the last mark stay. The ages in memory always merge them. The replicated ones do so at a `Replace` with a flag, which the leader sets for a topic without an age limit.

Merging them in every topic would let a merged segment outlive its age limit by as much again. With such a limit the start offset drops the marks anyway.

**Cost.** Format version 5. An age limit that is set later can delete already cleaned records up to one more limit late, never early.

**Tests.** `CompactionScenarioTest.ageMarksOfCleanedSegmentsAreMerged` and `age_marks.marks_of_cleaned_segments`.
