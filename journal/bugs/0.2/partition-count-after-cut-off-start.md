# Two nodes that started cut off reported an old partition count

**Found by** a model-made test of [the fix for extensions](extension-missed-by-a-group.md), on real processes.

**Symptom.** Two nodes were down during an acknowledged extension, and then started without a link to the others. For 3.6 s, Metadata had the former count.

**Cause.** Each made the other's view recent, and a node counts as isolated only after three checks.

**Fix.** Until a check has shown contact, Metadata asks the catalog and the owners first, [as on an isolated node](partition-count-of-cut-off-pair.md).

**Cost.** Metadata takes a ReadIndex round in a node's first seconds.

**Test.** The case `topic_barriers.pair_starts_after_extension` failed before the fix.
