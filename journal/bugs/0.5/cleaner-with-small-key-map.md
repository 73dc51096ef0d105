# The cleaner does not catch up with a small key map (open)

Found by the simulator: seed 429223 on 0.4, and 7000470, 7001129 and 7001489 on 7544ecaf.

**Symptom.** "Compaction is not complete: step=cleaning" at the end of the time without faults. No record is wrong.

**Cause,** from the replay of 7000470. The cleaner never stops: it made 384 passes, and each advanced by 25 to 32 offsets. The key map has twice the simulated segment size, and 24 keys fit into 32 slots, which matches that step with 256 keys.
A pass took 0.14 s, and the next began 0.5 s later, although the cleaner knew that dirty records were left. The workload had appended over 10,000 records.

**Options, none built.**

| Option | Expectation |
| --- | --- |
| Start the next pass at once when the map was full | Two to four times as fast in this seed. It may not suffice for the largest backlogs |
| Give the simulator's map a minimum | Hides the passes that end at a full map, which are the reason for its size |
| Check that the clean end advances, and not that it arrives in time | It changes the test's limit, so it needs a review |
