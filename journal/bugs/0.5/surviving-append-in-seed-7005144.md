# A recovery after a rollback omits an append that its survivor stored (open)

Found by the simulator, in one of 10,000 new seeds on 7544ecaf: `bin/simulate --replay 7005144`. It was not shown on real processes, and no fix has been tried.

**Symptom.** "Recovery loses a surviving append": the acknowledged batch at offset 2277 of partition 1 was in a segment of node 1 during the recovery, and is not in the final log.

**What the replay shows.** At 56.2 s, two nodes set aside bytes of that partition "that no manifest names", from offsets 1834 and 2131 on, which include the segment at 2270. At 69 s the catalog and all three data groups are recovered.
Groups 2 and 3 both list the partition, and group 3's survivor is node 1. The partition then moves on.

**Cause.** Unknown. The guess is that the two recovered groups both own the partition, and that the one with the shorter log continues it. Whether the set-aside files end in `diverged/` with that record was not checked.
