# The cleaner did not catch up with a small key map

Found by the simulator: seed 429223 on 0.4, and 7000470, 7001129 and 7001489 on 7544ecaf.

**Symptom.** "Compaction is not complete: step=cleaning" after 240 s without faults. No record is wrong.

**Cause,** from the replay of 7000470. The cleaner never stopped: it made 384 passes, and each advanced by 25 to 32 offsets. The key map has twice the simulated segment size, and 24 keys fit into 32 slots, which matches that step with 256 keys.
A pass took 0.14 s, and the next began 0.5 s later, although the cleaner knew that dirty records were left. The workload had appended over 10,000 records.

**Fix.** If a pass has advanced the clean end, but not to the end of its plan, the next round begins at once. A round visits every partition of the node, so a backlog delays another partition by one pass, as before.
A pass that fails or does not advance starts no such round. On 7544ecaf with only this change, the seeds 7000470, 7001129 and 7001489 are clean 41, 65 and 51 s after the last fault.
With the smallest map, 256 keys and the fastest producer forced, the slowest of 26 runs took 86 s of the permitted 240, for 8,838 records.

| Option, not built | Why not |
| --- | --- |
| Repeat the same partition at once | Under a lasting load it would starve the others |
| Give the simulator's map a minimum | Hides the passes that end at a full map, which are the reason for its size |
| Check that the clean end advances, and not that it arrives in time | It weakens the test's limit |

**Cost.** During a backlog the cleaner omits its pause of 5 s between rounds. The pause after each step and the limit of 32 MiB/s remain.

**Test.** `FullKeyMapScenarioTest`: two partitions take turns, and no pass waits for a check. It fails without the fix, and passes 40 seeds with it.
