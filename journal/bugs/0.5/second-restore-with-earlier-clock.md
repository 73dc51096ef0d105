# A second restore with an earlier clock reused the offsets of the first

**Found by** a model-made test that restored one backup twice into one cluster, first with a clock that was 300 s ahead.

**Cause.** Only the backup's age, by the clock of the command, separated the gaps of two restores.

**Fix.** The catalog knows the end offset of the deleted topic. `EndImports` carries it, so a resumed partition continues above it, and so does one that is promoted with a gap.
Passing it to the command instead would have needed a response that the commands of 0.4 cannot decode.

**Cost.** One more component in format version 5. All partitions of the topic skip to the highest end offset of any predecessor.

**Open.** Two clusters share only the backup, which a restore may be unable to write, so nothing but the clocks orders their restores.

**Tests.** The cases of `restore_clocks`, of which `restore_into_other_cluster_with_earlier_clock` is expected to fail.
