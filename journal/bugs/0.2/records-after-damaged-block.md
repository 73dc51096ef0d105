# A recovery dropped intact records after damage, and a corrupt block kept its group at one voter

Known limits of release 0.2, reproduced by model-made tests. The last two rows were found by a model-made test of the operator's tools and by reading.

## Symptoms, causes and fixes

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| The survivor's open segment was truncated, and 500 intact later records were dropped | A segment cannot have a gap, so it ended at the damage | Each run of blocks that match the index is copied to a segment on the replay's branch (`BlockSalvage`). The node logs the offsets that remain | `DamagedSurvivorScenarioTest.keepsBatchesAfterHoleInOpenSegment`, and the case `recoveries.records_after_hole` |
| With a block that was corrupt everywhere, no learner ever finished | The replay ignored damage that a read had found. Damage that was found later had no remedy | The replay counts both kinds. An only voter with a running repair may be recovered again, and `status --problems` says so | `DamagedSurvivorScenarioTest.secondRecoveryGivesUpBlockThatIsCorruptOnOnlyVoter` |
| One flipped byte in the chosen backup made a partition unreadable, although two running nodes had it intact | A repair asked only the present members | An only voter asks all nodes | `LiveBackupScenarioTest.repairsCorruptSurvivorFromAnotherBackup` |
| If the batch that is compared with a committed copy was unreadable, all later segments of a replay were dropped | No answer counted as another leader epoch | A replay has diverged only if it is readable up to that offset | `SurvivingHistoryTest.keepsLaterSegmentsOfReplayWhoseComparedBatchIsUnreadable` |

Each test failed before its fix.

## Wrong guesses and rejected options

- Cancelling the repair at the substitution seemed to tidy up. It made the node report the damaged segment as whole to the reconciliation.
- A scan by batch CRCs accepts a flipped leader epoch, so `PrefixScan` now compares the block checksums too.
- Searching for the next batch by its CRC would save the rest of a damaged block, but a record's value can resemble a batch.
- Verifying the whole survivor first would keep the group down for hours.

## Cost

The copy of up to one segment per damaged segment, before the group restarts. A second recovery makes the group's partitions read-only again.
