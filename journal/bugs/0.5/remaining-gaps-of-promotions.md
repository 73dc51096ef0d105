# A promotion omitted a new topic, or repeated its source's gap

**Found by** a model-made test of [the gap at a promotion](promotion-reused-offsets.md), on real processes.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `mirror promote --source` succeeded without a topic that the source had created since the last run | It compared only the topics that the target had | Without `--topic`, it promotes nothing and names such topics. Copying them would override a mirror's own `--topic`, which nothing stores |
| In a failback, both sites assigned the same offsets | Both promotions continued after the same last record, with the same gap | The gap grows by 1,000 offsets per millisecond of the catalog leader's clock, as that of a restore does, and wraps after 4 * 10^11 |

| Option for the gap, not built | Why not |
| --- | --- |
| The source reports that it is a copy, and each level of copies adds a gap | It needs no clock, but a setting in DescribeConfigs and a field that a target on 0.4 cannot decode. It misses two standbys of one source |
| The level is encoded in the topic ID | Any random ID can look like one |
| Grow with the age of the last record | Producers choose that timestamp, and an empty partition has none |
| Grow without a wrap | Each promotion would add 3 * 10^13 offsets per year since a fixed date, beyond the resume offset of the next recovery |

**Cost.** The gap has no fixed length. A mirror of some topics needs `--topic` at its promotion too.

**What remains.** The ranges can meet if the later promotion's clock is behind the earlier one, or if they are just over a multiple of 4.6 days apart: within 1,000 s for 10^9 appends.

**Tests.** The cases of `promotion_gaps`.
