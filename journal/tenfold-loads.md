# The cases of crashes at ten times their load

A model-made check that the fixes of the crashes are bounds, and not only room for the load that found them.

**Method.** The module `tenfold_loads` runs a case of `restarts` or `memory_limits` with `load_factor=10`, on that case's heap. Another producer appends
50 records per second to its own topic. It must get an acknowledgment at least every 10 s, or 60 s where all nodes are killed, and its records are read back.
Each result is from one run, on a machine that other tests kept at a load average of 25 to 55 on 24 CPUs. No node exited in any run, and the product was not changed.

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
| `authorizer_cache` | Up to 3,000 connections, until the first refusal | 256 | 0.1 s | The final read failed, because the test's reader had no TLS. It has now; that was not run |
| `timestamp_lookups` | 1,000 consumers | 256 | Not measured | 420 consumers had an answer within 45 s. That timeout now grows with the load; a run with it had not ended after 170 s |
| `open_file_limit` | 21,000 connections per node, 40,000 partitions | 512 | Not measured | **Failed,** see below |

A node with 256 MiB closes the connections of one address beyond about 1,300, so most of those connections test that limit. The check that the cluster
is healthy in the end was added during these runs. Of the cases that held above, only `many_repairs` and `large_creation` had it, apart from the three that check it themselves.

## Open

- **`open_file_limit`.** After 211,544 acknowledged appends, one librdkafka consumer of all 40,000 partitions got no record within 30 s. Without any load or limit, such a consumer also failed to reach the end of 8,759 partitions, while ten of 4,000 partitions each read all. Whether the client or the node is slow is unknown.
  The harness now reads 4,000 partitions at a time. The case was not run again with that, so its records are unverified. A run with ten producers was stopped while they sent their backlog.
- **Users.** A run for 20,000 users, twice the limit, was stopped for lack of time at about 8,300 users with five grants each, four times the case's load. All five nodes ran, and no request had failed.
- **Not run:** `memory_limits.topics_after_many_grants` and `memory_limits.offset_fetch_for_all_groups`.
