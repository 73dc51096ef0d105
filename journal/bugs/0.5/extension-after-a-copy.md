# A partition that was added after a restore or promotion reused offsets

**Found by** a model, on real processes.

**How it showed.** The source extended a topic after the last backup or run of the mirror, and acknowledged appends to the new partition. The operator repeated the extension on the copy, whose new records got offsets 0 to 4 again.

**Cause.** Only the partitions that the copy had got a gap.

**Fix.** The owner reports the end offsets with the end of the imports. The catalog keeps the topic's highest in `ExtensionOffsets`, and every later partition begins with a gap up to it. After `mirror promote --source`,
a topic that ends below 5 * 10^11 keeps only the end offset of a deleted predecessor, which promoted topics ignored before.
`group recover` now takes only the added partitions to begin with a gap: it left the lost records of a restored topic out of its list if they were below the end of a deleted predecessor (found by reading).

| Option | Why not |
| --- | --- |
| The length of the gap | The source can be a copy, whose added partitions begin at about that offset too |
| The highest end offset of the whole restore, which its publication carries | It can be that of another topic, which the next copy lacks |
| A component of `Topic`, which a recovery of the catalog takes from any node | The commands of 0.4 cannot decode it |

**Cost.** One response and two components in format version 5, and an entry in the catalog for each such topic. An added partition of such a topic does not begin at 0.

**Open.** A whole topic that the copy lacks begins at 0 when it is created again. No fix exists while a topic with a new name begins at 0. Take two runs that are equal up to the last backup or run of the mirror.
In one, the source then creates the topic and acknowledges offsets 0 to n. In the other it does nothing. The source is then lost, so the target has the same state and input in both, and chooses the same first offset.
The second run requires 0, and the first more than n. So only a gap in every topic that the target ever creates afterwards would cover it. That was not built: it gives up the dense offsets of topics that have lost nothing, also after the restore of a single topic.
The entry is missing if the imports ended before `upgrade finish`, or if a recovery of the catalog has lost their end.

**Tests.** `CatalogStateTest.onlyAddedPartitionOfRestoredTopicBeginsAtHighestResumeOffset`, `MirrorScenarioTest.addedPartitionBegins*`, and `copy_sequences.extension_*`. `copy_sequences.creation_of_topic_that_the_copy_lacks` is expected to fail.
