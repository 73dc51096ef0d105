# Tests of 0.5 after the speed work

Three models tested 0f372417 on real processes for about an hour, and three more tested the fixes. All but the load tests shared 8 saturated cores. Their workloads that are no regression tests are in commit ef002c73.

## Finds

| Part | Find | State |
| --- | --- | --- |
| Limits | [A group of thousands of members caused endless elections](../bugs/0.5/rebalance-of-a-large-group.md) | Fixed |
| Limits | [Nodes ran out of heap below the limit of partitions](../bugs/0.5/heap-of-partitions-with-records.md) | Fixed, except near several limits |
| Limits | The lag metric was too low above 10,000 pairs of group and topic | Fixed |
| Promises | A partition that was added after a restore or promotion reused offsets | Fixed |
| Promises | A restore continued below the offsets of a later promotion | Fixed for one promotion or recovery |
| Failover | librdkafka's offset query failed at a proxy | Fixed |
| Failover | kafkajs's admin calls failed beside a node in maintenance | Fixed |
| Failover | librdkafka got no offset for some records after a leader was cut off | [Fixed](../bugs/0.5/offset-after-timeout-of-librdkafka.md) |
| Fixes | kafka-python's AlterConfigs was dropped without a proxy | That rule is undone |
| Fixes | An upgraded cluster could not replace its fullest node | Fixed |
| Fixes | [kafkajs was refused for a minute, and the repair lost records](../bugs/0.5/kafkajs-after-extension.md) | The repair is undone |
| Fixes | [librdkafka missed a real truncation after a seek](../bugs/0.5/false-truncation-in-librdkafka.md) | Fixed |
| Fixes | The library fails records behind an oversized one when its connection fails | Open |
| Fixes | kafka-python 2.3 stored 4 to 6 of 30 records in 20 s under a quota that allows all in 11 s, also before these fixes. With `api_version=(1, 1)`, which ends its own throttling, it stored all. It was not run on Kafka | [Fixed](../bugs/0.5/throttle-time-of-kafka-python.md) |

## What held

- **Promises.** An independent checker compared four histories, with 120,000 appends and 18 faults, with the promises: durability, offsets, reads, idempotence, commits, compaction, an upgrade from 0.4 with a rollback, backups and the mirror.
  The faults included links with 40 ms, clock jumps and expiring producers. The checker was not tested with planted violations. It did not check the 2 s of a move, fsync, security, quotas, `group recover` or S3.
- **Failover.** Java and librdkafka stored 255,000 records exactly through 22 rounds of faults with proxies, and Streams counted exactly through 8.
- **Limits,** one run each: reconnection storms at 1.5 times the connection limit, 1,650 TLS producers through kills, 105,000 expiring producers, full disks with kills, and five catalog voters on 33 hosts.

## The simulator

9 of the seeds 7,000,000 to 7,009,999 failed on 7544ecaf: six by [slow compaction](../bugs/0.5/cleaner-with-small-key-map.md), two by a blocked producer, of which 3b236fe7 fixes one, and [one by a lost append in a recovery](../bugs/0.5/surviving-append-in-seed-7005144.md).

## Leads

- An idempotent kafkajs producer with awaited calls failed permanently after all nodes were killed (once).
- librdkafka's `list_offsets` failed with `_NOENT` for 44 and 85 s after a partition had healed. By its source, it takes a cached leader of -1 for a permanent error, and does not refresh.
- Java 2.4 to 2.7 could drop partitions after a refused Metadata response and a proxy's lower epoch (by reading).
- Commits of new groups were refused at a reported 91% of the limit, whose message says 100%. That is [their own size](review-of-weakened-tests.md#changes-that-were-right).
- kafka-python with `acks=0`, TLS and large records stored nothing within 6 s. The test script was not ruled out.
- Sarama failed on one partition in a cluster with a node of 0.4, and once reported a wrong offset there.
- While a node of unknown heap is down, a small spare can get up to 3.7 times its limit of partitions (by reading).
- `system-tests/run` fails with "create_caches: command not found" if the sources change between its two checks of the build.
