# A promotion omits a new topic, or repeats its source's gap (open)

**Found by** a model-made test of [the gap at a promotion](promotion-reused-offsets.md), on real processes.

| Symptom | Cause, from the code | Left to try |
| --- | --- | --- |
| `mirror promote --source` succeeds without a topic that the source has created since the last run | It compares only the topics that the target has | Fixed: without `--topic`, it promotes nothing and names them. Copying them would override a mirror's own `--topic`, which nothing stores |
| In a failback, both sites assign the same offsets | Both promotions continue after the same last record, with the same gap | Derive the gap from something that differs between the sites, such as the time |

**Tests.** The cases of `promotion_gaps`, of which that of the failback is expected to fail.
