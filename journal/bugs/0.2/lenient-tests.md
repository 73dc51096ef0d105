# Tests that excused too much

Found by model-made reviews of the changed tests. The stricter checks failed one of about 5,800 seeds: in `bin/simulate --replay 9350914` on 28dce67, a replica that was
created around a reboot waits for a destroyed voter. [The check was wrong](new-replica-after-reboot.md).
With the evidence of witnesses disabled, 2 of 600 seeds now fail, and both passed before.

| Test | What it excused | Now |
| --- | --- | --- |
| `RecoveryOperator` | It retired the lost nodes as soon as a recovery waited for any, which hid a wait for a node whose loss was accepted | It retires them only after the recovery |
| `MachineReplacement` | It ended every wait of 20 s for a destroyed machine, so a node could ignore its evidence | `WitnessedFailures` reads the reports on the network. A node that has not rebooted, or whose witness still runs, gets no help |
| `LossGate` | No disk was lost after any group had been created while a restored node had not reached the catalog | Only a new group with a voter on a restored node defers the loss |
| `DiskScenarioTest`, `MembershipScenarioTest` | They had avoided the wait for a silent voter, by starting it or by a pause | They also run their former steps, and require that wait and its end |
| `RestoredDiskTest` | No test had a whole majority that reboots without the third voter and serves | One has, and the limit after the voter's return is 2 s again |
| `maintenance.lagging_voter_after_election` | It passed without checking anything if an election let the copy finish | A capped link keeps the copy running, and the stop must stay pending. It fails on release 0.2 |
| `restores.group_beside_running_catalog` | A group that only named its recovery passed, without a read or an append | That recovery must succeed, and the group must then serve all records. A control run must serve without one |
| `FormatFixtureIT` | The writer of fixtures was a skipped test | It writes the state of the present release, and opens it after `kill -9` |

A rebooted majority that lost power together with the third voter still waits for it. That is the [cost of the fix](rolled-back-voters.md#cost)
for rolled-back voters, and the tests assert it.
