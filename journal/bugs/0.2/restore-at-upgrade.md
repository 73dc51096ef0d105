# A restore just before an upgrade is not detected (open)

**Found by** a model-made test of upgrades, on real processes.

**Symptom.** Both directories of a node of 0.2 were restored, and it was started with 0.3 without a reboot. The other holder of 100 acknowledged appends was down.
The node voted at once, and the group lost them. The holder exported its replica to `diverged/` when it returned.

**Cause.** Release 0.2 leaves none of [the evidence](rolled-back-voters.md) that exposes a rollback. So `VerificationFiles` trusts its directories if the boot ID is unchanged.

**Failed attempt.** We counted every first start as a reboot. That kept the appends, but an upgrade beside one dead voter then stopped the group
(`pending_upgrades.upgrade_with_dead_voter`). That takes one ordinary fault. The loss takes two, and a restore of the state directory, which the manual forbids.

**Test.** `pending_upgrades.restore_at_upgrade`, an expected failure.
