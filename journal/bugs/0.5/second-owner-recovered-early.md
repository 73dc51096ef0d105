# The recovery of a second owner deleted its appends

**Found by** a model-made reading of the [export of second owners](../0.2/restart-of-second-owner.md).

**Symptom.** A group is rolled back behind a move, acknowledges appends to that partition, and loses its majority before the catalog has closed it. Its recovery deleted those records.

**Cause.** The export began only at the closure. In a recovery, a second owner looked like a survivor that has merely missed the seal.

**Fix.** The latter has a prefix of the later owner's log. So a suspended group reports the last committed segment of each partition, and the controller lets the later owner's voters scan their copy up to that offset.
If its size or highest timestamp differs, or if neither they nor the partition's history have the segment, the survivor sets the partition's segments aside, and `status` reports them.

| Option | Why not |
| --- | --- |
| Set aside every ownership that a recovery ends | Each survivor that has missed a move would keep whole partitions, and need an operator |
| Compare the end offset with the seal | The seal is unknown once the history is adopted, and a second owner can have fewer records than it has lost |
| Compare the lengths of the segment | It misses the same case. The test loses 0, 3 and 20 batches, and appends 3 |

**Cost.** One scan of a segment per partition whose move the survivor has missed. If retention or the cleaner has since removed that segment, the survivor sets its copy aside without need. It needs format version 5.
History that the later owner has not copied yet is compared only by its offsets.

**Tests.** `AbsentReplicaScenarioTest.secondOwnerThatIsRecoveredBeforeItsClosureSetsAsideItsRecords` and `survivorThatHasMissedMoveSetsNothingAside`.
