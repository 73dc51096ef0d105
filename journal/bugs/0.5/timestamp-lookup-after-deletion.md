# After DeleteRecords, a lookup by timestamp timed out on every retry

**Found** by a model-made test of release 0.4.

**Symptom.** Eight partitions each had a gzip segment of 62 MB without its first record. `offsets_for_times` timed out after 60 s, twice in a row; before the deletion it took 0.1 s.

**Cause.** In a segment that begins below the start offset, the lookup decompressed every batch up to the match, twice, and saved nothing for its retry.

**Fix.** It parses only the batch that contains the start offset, and those that release 0.1 can have stored. The headers of the others are validated.

**Cost.** None. The lookup takes 2.4 s for the eight segments, because it still reads them; one in a segment without deleted records uses the index as before.

**Test.** `timestamp_scans.lookup_after_delete_records`.
