# The promises of 0.4, checked from outside

This check is model-made, by a model that wrote none of the product. It lists what the requirements and the manual promise, and
compares that with a record of what clients sent and received. [The scenario](../../docs/development/fault-tests.md#the-promises-of-a-release) is:

```sh
system-tests/run release/test_promises.py --set seed=N --set s3=0|1 --directory=DIR
```

**No run lost an acknowledged append or commit, or returned a wrong record.** The mirror reported a wrong lag, which is fixed. The bound of 2 s
broke in one run on a busy machine, and in the last run a librdkafka consumer stopped at a [false truncation](../bugs/0.4/false-truncation-in-librdkafka.md).

## Runs

All runs are listed. Each had 8 CPUs that it shared with other jobs, at load averages of 35 to 190 on 32 vCPUs, and gave 38 verdicts.
A run has 16 operations (4 replacements), 12 faults of the primary cluster, a final reboot, a promotion and a restore. The seed fixes the choices, not the timing.

| Seed | Commit | Backups | Acknowledged appends | Records that consumers received | Longest append without faults, s | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 201c1c0e | Directory | 469,026 | 4,688,121 | 0.27 | `mirror-lag`: 1,639 of 23,472 |
| 2 | 53477081 | Directory | 378,833 | 3,475,229 | 1.67 | `mirror-lag`: 161 of 15,216 |
| 3 | 31480141 | Directory | 295,071 | 2,824,343 | 4.03 | `P4-pause`: 350 of 39,944 |
| 4 | 8179c27a | S3, `--follow` | 305,519 | 2,901,664 | 1.43 | All held |
| 5 | 0677d098 | S3, `--follow` | 297,223 | 2,918,097 | 0.48 | All held |
| 6 | a8644a0a | Directory | 259,303 | 2,806,116 | 1.72 | All held |
| 7 | a8644a0a | S3, `--follow` | 285,919 | 3,089,466 | 0.76 | All held |
| 8 | 8f512105 | Directory | 291,442 | 2,918,161 | 0.44 | All held |
| 9 | 141ac81f | S3, `--follow` | 272,429 | 2,675,354 | 0.31 | All held |

Seed 10 ran with S3 on 1f08e493, after the last change of the product. 37 verdicts held, with 291,191 checks of acknowledged appends, and `consumers` had 2 violations.
The default seed also passed on 33f1d5f7, as part of `.ci/run --full`.

The counts exclude the compacted topic. An earlier start of seed 6 was stopped during its setup, to free the machine.

The checker had two faults of its own. It expected a restored log to end at its last record, where the end offset is already above the gap; seed 1 was
evaluated after that correction, and had larger records than the later runs. And it killed the mirror at random, so seed 3 never did and passed `mirror-lag` before the fix. Every run now kills it.

## What broke

| Find | Cause | State |
| --- | --- | --- |
| A restarted mirror reported `lag_ms` of 0 to 4,000 while the target was 9 to 32 s behind | Each partition counted as complete at the start of the process, and no known topic meant no lag | Fixed in c2f88141: the lag is null until it is known |
| During a growth without faults, librdkafka's appends took up to 4.0 s, and Java's 1.6 s | Not established. No leader failed, and the handoff took 7 s, as in the other runs. The CPUs' use was not recorded in that run; the promise excludes overloaded machines | Matches the [known issue](../../docs/known-issues.md#operations-delays-and-reports) of TLS on saturated CPUs. The test now has the marker `timed` |
| A backup to `s3://BUCKET/./x` succeeded, and could not be found again | SeaweedFS does not list the keys under that prefix | Fixed in a97dd06d |
| `backup --follow` reported complete backups after an earlier pack was deleted | It listed the target only at its start | Fixed in a97dd06d, with the limits below |
| An interrupted restore is refused once `--follow` has added a backup | The command selects the latest backup again | Open: `s3_backups.interrupted_restore_before_later_backup` |
| A mirror that starts while its source is down exits after 10 s, where the manual said that it waits | Intended, to report a wrong address. Found by reading | The manual is corrected |

## The promises

*Held* means in every run above. The names are those of the verdicts. *Not checked* means not by this check; [other tests](../../docs/development/testing.md#the-tests-of-each-promise) cover most of those.

### The five promises, and the requirements

| Promise | Result |
| --- | --- |
| An acknowledged append survives a minority of failures, resizes and moves | Held: `P1`, also after a reboot of all nodes |
| Offsets are dense, increasing and never reused | Held: `P2-dense`, `P2-order`, `keyed-offsets` |
| A read that starts after an acknowledgment sees it | Held: `P3`, over 200,000 reads per run, also at former and cut-off leaders |
| At most one group accepts appends, and none is dropped silently | Held: `P4-owner`, `P4-answer` |
| A move delays an append by at most 2 s | **Broke in seed 3**, and held in the others: `P4-pause` |
| A group without a majority commits nothing | Held: `P5`, one outage of 8 s per run. Not checked in a joint configuration |
| Growth, shrink, rebalance and replacement work under writes and faults | Held: `operations`, `recovery` |
| A group never has four voters | Held in the polled status: `membership` |
| Joint consensus; a learner votes only when it has caught up; no two voters on a host | Not checked |
| Copies to new members cause no elections; 300 moves with thousands of clients; 400,000 appends/s | Not checked: about 35 partitions move at once, at 1,500 appends/s |

### The failure model

| Failure | Result |
| --- | --- |
| Kill, stop, pause; reboot of all nodes; isolation, one-way loss and a split with a kill | Held, and no node exited by itself: `no-crash` |
| An empty or old data directory, with and without the state directory, on a leader during an operation | Held, and the node caught up without an operator |
| Power loss and fsync, wrong clocks, corrupt or missing segments, full and slow disks, zone outages | Not checked |

### Clients

| Promise | Result |
| --- | --- |
| An idempotent producer's appends are stored once and in order, also through forwarding and migration | Held for Java 4.4, librdkafka and kafkajs: `idempotence`, `producer-order` |
| An append is not stored if its error says so; failures cause only retriable errors | Held: `refusal`, `error-codes` |
| Consumers receive the log unchanged, without gaps or repeats | `integrity` held. `consumers` broke in seed 10, through librdkafka. kafkajs may repeat from its commit |
| A commit survives failovers and moves, and fetches of it are linearizable; a group skips nothing | Held: `group-offsets`, `group-delivery` |
| A compacted topic keeps each key's latest value, and a deleted key never returns | Held: `compaction`, in 167 scans or more per run. `cleaner` shows that values and tombstones were removed |
| A group with a majority serves | Held: `availability`. Not checked for a long outage of the catalog |
| Whatever is not granted is denied; a revocation applies to open connections | Held: `permissions`, also on nodes whose old disk predates the revocation. All clients used TLS, the stock ones with SCRAM |
| Earlier generations cannot commit; a change of coordinator causes no rebalance; identical replicas of a compacted topic | Not checked |
| kafka-python, Sarama, Java 3.9, the frameworks and Flotilla's client library | Not checked |
| Retention, deleted and recreated topics, DeleteRecords, quotas, limits and malformed requests | Not checked, except in backups below |
| Wrong passwords, roles, the rotation and revocation of certificates, the audit log | Not checked |

### Backups and mirrors

| Promise | Result |
| --- | --- |
| A backup has every append and commit that was acknowledged before it began, or before `complete_until_ms`, as a prefix at the same offsets | Held for the last backup of each run: `backup-records`, `backup-keys`, `backup-commits` |
| An interrupted backup or restore continues; `--follow` waits through outages; `verify` passes | Held: `backup-command`, where the restore names `--number`. **Broke** without it, see above |
| A restore brings back users and grants, and new appends follow a gap of 5 * 10^11 | Held: `backup-appends`, `permissions` |
| A mirror has the source's records and commits at the same offsets, and lowers commits to its end | Held: `mirror-records`, `mirror-keys`, `mirror-commits` |
| The target has all that the source had `lag_ms` ago | **Broke** until c2f88141, and held since, through 3 or 4 kills per run: `mirror-lag` |
| Appends wait until the promotion, which fences the mirror; the next append takes the next offset | Held: `mirror-writes`, `mirror-command`, `mirror-appends` |
| Apache Kafka as the source, transactions, a promotion without the source, topic and cluster settings, AWS itself | Not checked |

### Operations

Not checked: everything [after a recovery](../../docs/guarantees.md#after-a-recovery), upgrades and rollbacks, maintenance, the replacement of dead nodes, changes of the
replication factor, retries of admin requests, `status --problems`, metrics and alerts, `bench` and `verify`, and the archive.

## Further attempts to break the newest code

These were single runs of scripts that are not kept. They used SeaweedFS on the loopback address.

| Attempt | Commit | Result |
| --- | --- | --- |
| Two competing `--follow` commands at 100 ms, killed and paused, during 110 random appends, deletions, recreations, extensions, DeleteRecords, commits and restores of single topics. Two of the four topics were compacted | 8179c27a | Five earlier backups were restored, and each equalled the cluster at its time |
| `--follow` through a recovery that lost 250 saved records, and through the retirement of all nodes | 33f1d5f7 | It continued. The restore had those records and all later ones |
| A source is extended while its mirror runs, and while it is down; `--follow` on the mirror's target; a mirror of the restored cluster | 33f1d5f7 | All copies were equal |
| 20 kcat and 4 kafkajs readers of a backlog, with 40 ms between nodes of 256 MiB | 33f1d5f7 | All received every record. One kafkajs consumer joined again after its coordinator had moved, and repeated 24 |
| 13 unusual targets, and wrong flags | 70ba280f | Only the dot segments above were mishandled |
| Objects are deleted or truncated under `--follow` | a8644a0a | It exits within 0.6 s, and never did so wrongly in 3,169 backups at 1 ms. It ignores a manifest that the latest backup does not need. After one stall of S3 of 6 s it missed a deleted pack for the 8 s observed, and by the code for 100 s |
