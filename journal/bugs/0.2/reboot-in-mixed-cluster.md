# A reboot beside a dead voter stops a group during an upgrade

Open. **Found by** a model-made test on real processes.

**Symptom.** Of three voters, only node 1 ran 0.3. Node 3 died, and node 1 rebooted 6 s later. The group elected no leader, and `status --problems` named node 3.

**Cause.** A rebooted voter [waits for a silent one](rolled-back-voters.md) unless a witness has seen that one fail first. Release 0.2 records no runs, so it
is no witness. Its own wait ended after 5 minutes.

Release 0.1 stores no boot ID, so the first start after it counts as a reboot (`pending_upgrades.first_release_with_dead_voter`, an expected failure).

**Rejected.** A timeout during the upgrade. The disk can come from a snapshot, and the silent voter can have the only other copy of an append.

**Test.** `pending_upgrades.reboot_with_dead_voter`, an expected failure. Its control run upgrades node 2 too, and holds.
