# A late witness suspended a voter that had caught up

Partly open. **Found by** a random seed of the simulator.

**Symptom.** A voter rebooted from a block-level snapshot, and caught up with all other voters before a witness had answered. The answer suspended it again. If
another voter was lost just then, the group stopped.

**Cause.** An exposed rollback restarted the `StartupGuard` of every replica, also of one that had done all that a disk of unknown age requires.

**Fix.** A replica continues if it did not start as current, has caught up, and has excused no voter, provided that the witnesses know no start that the
directory lacks. The lost writes then belong to an earlier run, and the guard of a rebooted disk differs from that of a restored one only in whom it excuses.

**Still open.** If the rollback has lost a whole start, every replica is still suspended. Starts [have no order](obsolete-starts.md), so that one can have followed
the present one, as after a resumed memory snapshot, and the catch-up would not cover it.

**Cost.** None.

**Tests.** In `LateWitnessTest`, `lateReportOfLostWritesDoesNotSuspendVerifiedVoter` failed in 4 of 4 seeds before. `lateReportOfLostStartSuspendsVerifiedVoter`
asserts the open outage, and the other two the replicas that must still be suspended.
