# Limits on the elements of a request

## Problem

Requests were limited in bytes only. A few bytes per element can cost a batch read, a catalog entry or a slot in a hash table.

One run each, on three nodes with heaps of 1 GiB, at a load average of 20 to 29 on 32 cores. Elections are the increase
of the terms of all four groups.

| Request | Before | After |
| --- | --- | --- |
| A move that names one partition 900,000 times | Stored, 3.8 s, 7 elections | Refused in 0.14 s |
| A `request_id` of 7 MB | Accepted | Refused in 0.09 s |
| ListOffsets with 200,000 timestamps for 6 partitions | 6.0 s | `INVALID_REQUEST` in 0.1 s, as in Kafka |
| CreateTopics with one name 100,000 times (1.7 MB) | No answer in 20 s | Closed in 0.01 s |
| 100,000 topics through the admin API | 3.8 s, 7 elections | Refused |
| 10,000 topics through the admin API | 0.75 s | 1.0 s, no election |
| Fetch or OffsetForLeaderEpoch with 200,000 entries | 0.04 and 0.18 s | 0.05 and 0.07 s, so repeats stay allowed |

## Options

- **A check in each handler.** Four handlers had one. It runs after parsing, which has allocated the objects and filled the
  generated hash tables, and each new handler must remember it.
- **A walk over the bytes before parsing,** which was chosen: by Kafka's schema in `ElementLimits`, and by JSON tokens in
  `AdminBodyLimits`. A Kafka request too short to exceed a limit is not walked, nor is Produce.

The existing limit of 100,000 topics per admin request looked safe and was kept at first. The measurement showed otherwise.

| Fault | Test | Before |
| --- | --- | --- |
| Oversized admin fields | `AdminServerTest#rejectsOversizedField` | Status 200 in all 7 cases |
| Repeated names are stored | `OperationTest#storesEachPartitionAndNodeOfRequestOnce` | `t:0 t:2 t:0 t:00` |
| Oversized Kafka requests | `RequestSizeTest` | All served; 0 of 50,000 repeats refused |
