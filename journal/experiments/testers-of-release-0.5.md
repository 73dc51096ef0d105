# The last tests of release 0.5

Six models that had written none of the code tested it on real processes, on one machine with 8 saturated cores. Three took fd9fb124 for about an hour, and three took the fixes for 10 to 25 minutes each.

## The record against the promises

One model wrote its own recorder and checker: five nodes with TLS on disks with a volatile write cache, and Java, librdkafka, kafkajs and raw clients under up to 18 faults. Each of its 24 checks detected a mutated history.
Three runs had about 198,000 acknowledged appends. Another model repeated the run on the final code, f8764905, with 16 faults, and all 32 verdicts held. Separate scripts showed the three that broke.

| Verdict | Promises |
| --- | --- |
| Held | P1 to P5, idempotence, error codes, consumers and their commits, fsync before the acknowledgment, retention, DeleteRecords, compaction, the deletion of topics, the producer quota, `group recover`, and a backup to S3 with its restore |
| Held only with spare CPU | The 2 s of a move: 0.65 s under light load, and 8.5 s on saturated CPUs |
| Broke | [A deleted user on an old disk](../bugs/0.5/deleted-user-on-an-old-disk.md), [an expired leading gap](../bugs/0.5/expired-leading-gap.md), and [kafkajs after an outage](../bugs/0.5/sequences-of-kafkajs.md) |
| Not checked | Clocks, full disks, corruption, mirrors, upgrades, revoked certificates, other quotas, changes of the replication factor, and high load |

The verdict on fsync was never seen failing on real processes: without `fdatasync`, the run failed earlier, at a lost WAL head.

## Other finds

| Part | Finds | What held |
| --- | --- | --- |
| Clients | [Four in recreated topics](../bugs/0.5/clients-of-a-recreated-topic.md), two of them regressions against 0.4 | 198,230 appends of idempotent Sarama through lost responses, moves and kills. No supported client lost an acknowledged record through recreations. Connect and MirrorMaker 2 did not run |
| The operator's tools | Concurrent scrapes exhausted a heap, [a small spare](../bugs/0.5/heap-of-partitions-with-records.md), [restores of a deleted topic](../bugs/0.5/restore-of-deleted-topic.md), and two effects of the upgrade | An upgrade from 0.4 with TLS and one rollback kept 86,188 appends, 35,590 compacted writes and all commits, with a longest stall of 0.1 s. A backup of 0.4 was restored as 0.4 restores it |
| The fixes in the core | The fix of the small spare is incomplete, and refuses an equal spare in one case | Eight losses of a majority during moves and a deletion, the cleaner's consecutive passes, and expiry |
| The fixes for clients and tools | The fix for an empty partition made Sarama skip records, and was undone. A plain restore can continue another one's backup | kafkajs through 438 changes of grants, librdkafka's offsets, and kafka-python under a quota |
| The fixes for global tables and absent topics | Neither holds after DeleteRecords | Global tables through compaction, moves and failovers, with no valid application stopped. No commit was rewound |

## Tests that now miss something

A model that had changed none of them read each changed test. Most are as strict. These lost a bound on real time, in exchange for [surviving paused threads](../bugs/0.5/tests-and-paused-threads.md):

| Test | What it would miss |
| --- | --- |
| `FetchTest` | A limit that is only sometimes too high |
| The tests of the Kafka port | A timeout of the topic refresh that is too short |
| `AdminConnectionTest` and the tests of the admin port | A needless resend by the liveness check, and a refusal of the first request while classes load |
| `QuotaTest`, `OverloadTest` | Throttling and refusals that come slightly late |
| `BackpressureTest` | The closure of a client that the server has paused |

## Leads

- kafkajs without idempotence stored 24 duplicates in 32,410 records while grants changed and nodes restarted. No control run finished, so the new refusal of outdated users may have added retries.
- A change of the replication factor that no surviving replica of the catalog knows may continue without an operation.
- The restore of a later backup, after that of an earlier one into another cluster, may resume at lower offsets.
- One record of Sarama was out of order, probably across a replacement of its producer. One idempotent kafkajs call used up its retries after a recreation.
- `forwarded_order.move_fails_no_record_without_retries` failed once on saturated CPUs, when the destination changed its leader during the move.
