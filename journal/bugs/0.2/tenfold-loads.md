# The cases of crashes at ten times their load

A model-made check that the fixes of the crashes are bounds, and not only room for the load that found them.
Both expected failures were [fixed in 0.4](../0.4/outages-of-plain-use.md).

**Method.** The module `tenfold_loads` runs a case of `restarts` or `memory_limits` with `load_factor=10`, on that case's heap. Another producer appends
50 records per second to its own topic. It must get an acknowledgment at least every 10 s, or 60 s where all nodes are killed, and its records are read back.
Each result in the table that held is from one run, on a machine that other tests kept at a load average of 25 to 130 on 24 CPUs. No node exited in any run, and the product was not changed.

| Case | Load | Heap, MiB | Longest stall of the other producer | Result |
| --- | --- | --- | --- | --- |
| `wal_header_in_record` | 200 records of 882 kB, 36 restarts | 256 | 0.2 s | Held |
| `replay_of_large_records` | 10 producers of 1 MiB records, and 10,000 small ones per second to 10,000 partitions. The kill still comes at a WAL of half the heap, its limit | 128 | 15.1 s, with the restart of all nodes | Held |
| `unreadable_segments` | 20 bad sectors in each segment of 510 MB of records | 256 | 0.1 s | Held |
| `unreadable_inventory` | The same, and the inventory | 256 | 0.1 s | Held |
| `many_repairs` | 4,000 lost segments | 256 | 0.1 s | Held |
| `waiting_fetches` | 12,000 connections | 256 | 0.2 s | Held |
| `unread_metadata` | 10,000 connections | 256 | 0.1 s | Held |
| `large_creation` | 4,000,000 partitions, above the cluster's limit | 256 | Below 0.1 s | Held |
| `catch_up_in_many_groups` | 240 groups, 4.2 GB | 128 | 2.1 s | Held. Two nodes logged 397 stalled catch-ups, and still installed snapshots 108 s after the pause, when the run ended |
| `authorizer_cache` | Up to 3,000 connections, until the first refusal | 256 | 0.1 s | Held |
| `open_file_limit` | 40,000 partitions, and 21,000 connections per node, of which 2,100 stay open | 512 | 0.2 s | Held. All 377,182 acknowledged records were read |
| `many_users` | 20,000 users with five grants each, from 80 threads | 256 | 1.2 s | Held. Those beyond the limit of 10,000 were not created |
| `topics_after_many_grants` | 480,000 grants, of which 48,000 fit the limit, and 3,000 topics | 1,024 | 0.1 s | Held |
| `timestamp_lookups` | 1,000 consumers | 256 | Not measured | **Expected failure** |
| `offset_fetch_for_all_groups` | 8,000 groups of 4,000 offsets | 256 | 1.6 s | **Expected failure** |

A node with 256 MiB closes the connections of one address beyond 1,311, so most of those connections test that limit. The check that the cluster
is healthy in the end was added during these runs. `wal_header_in_record`, `waiting_fetches`, `unread_metadata` and `catch_up_in_many_groups` first ran without it, and held with it in a second run.

## Committed offsets fill a small heap

**Symptom.** In three runs, 3,345 to 3,389 groups were stored within 300 s; the limit admits 4,240. After the first minute, the data group changed its leader about every 20 s,
for as long as the commits were repeated. After a restart on the same heap, reading the offsets caused such elections too. `status` reported only `consumer_group_limit`, at 82%.

**Cause.** `CoordinatorLimits` allows 16 MiB for each of the 16 partitions, whatever the heap. With one data group, one node coordinates all of them. Its heap is nearly full
(214 to 223 MiB in samples), it loses its leadership, and the successor loads the same state. The collector's pauses were not measured.

**No loss.** After one such run, all nodes were killed and started with 1 GiB. They returned 13,556,000 offsets, the number acknowledged. The control run, with 1 GiB, stores 4,240 groups,
refuses the others and has no election. With 512 MiB, all commits were answered, and one election occurred while the offsets were read.

**Not fixed.** A limit that follows the leader's heap does not protect a successor with a smaller heap or more partitions, and refusing to load a partition stops its groups. No fix was attempted.

## Lookups by timestamp

420 of 1,000 consumers had an answer within 45 s, and 476 within 450 s. Two documented limits combine:

1. Each request decompresses 16 batches of 500 kB, and a node with 256 MiB runs four such queries at a time. It answered 11 requests per second, so 676 consumers reached their timeout of 30 s.
   Their retries succeeded at about 4 per second.
2. All consumers have one address, and each opens several connections to the node that is both leader and coordinator. That node stays at its 1,311 connections per address. The answered consumers keep
   theirs, so the others cannot reconnect.

With `--max-connections 4000` and nothing else changed, all 1,000 had an answer within 180 s, and the other producer stalled for 0.4 s.

## One consumer of 40,000 partitions

The first run of `open_file_limit` failed because one librdkafka consumer of all partitions got no record within 30 s. Its data was not kept. The cause is mainly in the client, as its protocol log and
CPU times on an idle cluster show:

| Reader of 40,000 partitions | Result |
| --- | --- |
| One Fetch request for all | Answered in 0.1 s |
| librdkafka from offset 0 | At the end of all partitions after 4 s |
| librdkafka from `OFFSET_BEGINNING` | Its main thread used a whole CPU for 14 s before the first ListOffsets was answered, in 8 ms. It sends one request per partition, and the node needed 10 s for 24,467 of them. After 70 s it had not sent the others, and its broker thread used a whole CPU |

The harness therefore reads 4,000 partitions at a time.
