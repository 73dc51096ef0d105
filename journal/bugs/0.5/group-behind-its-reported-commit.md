# A group that was rolled back as a whole reused offsets without notice (partly open)

**Found by** a model-made review of [what remains after a reboot](../../decisions/one-rule-after-a-reboot.md#what-remains).

**Symptom.** All voters of a group reboot from block-level snapshots while the catalog keeps running. The group elects a leader, and acknowledges other records at the lost offsets.

**Cause.** The controller stopped only a leader of an [earlier term](../0.2/appends-to-rolled-back-group.md). The election after the reboot reaches a later one.

**Fix.** Each leader already reports the last committed entries of its latest terms. A report that excludes the last recorded commit now counts like one of an earlier term: it is not recorded, and the voters are closed if a quorum
follows that leader. `group recover` then continues above a gap. This also exposes a wrong confirmation, a memory snapshot and a former machine, if the catalog has heard of a lost append.

**What stays open.** The group serves from its election until its first report. A commit within one report interval before the rollback is unknown, and so is any commit to a new leader of the catalog.

| Further option | Why not |
| --- | --- |
| A rebooted group asks the catalog before it serves | After a power failure no group could serve without the catalog, which the guarantees promise |
| The catalog commits each group's position | One entry per group and report, and it still cannot help if the catalog is rolled back too. Then every byte equals that of a power failure at the time of the snapshots |
| Count a new VM generation ID as a reboot | Not built. No test here can resume a virtual machine, and a paused machine has the same memory |
| For a former machine, drop the volatile marker at a graceful stop beside a dead voter | The old machine has the same state whether its node moves or restarts in place. So each such restart, which is inside the failure model, would need `node confirm-disk`. A kill would still be missed |

**Cost.** A rolled-back group now waits for `group recover`, where it continued before. One comparison of at most 8 entries per leader's report.

**Tests.** `UnnoticedRollbackTest.catalogStopsGroupThatLacksReportedCommit` and `block_snapshots.snapshots_of_all_voters_beside_catalog`.
