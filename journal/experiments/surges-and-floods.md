# Surges and floods, before and after the append window and the clients' shares

Each figure is one run on a shared machine with a load average of 60 to 300, so differences below a factor of two mean little. The designs are in
[append-window.md](../decisions/append-window.md) and [client-shares-and-quotas.md](../decisions/client-shares-and-quotas.md).

## Surges
`system-tests/run cases/surges.py`. For the CPU, three nodes share one, and 60,000, 120,000 and 500,000 appends/s are offered to 4,000 partitions. The last column is a separate small client, 2 to 5 s after each surge.

| Case | Stored per second | Elections | p99 afterwards, ms |
| --- | --- | --- | --- |
| New producers, before | Not measurable, 26,600, 6,100 | 41 | 999, 26, 19 |
| New producers | 26,200, 29,300, 27,700 | 0 | 22, 14, 13 |
| Established producers | 39,400, 37,300, 42,500 | 0 | 22, 24, 19 |
| TLS | 29,300, 30,400, 25,500 | 0 | 27, 23, 19 |
| Links of 100 Mbit/s; 2,200, 4,000 and 15,000 offered | 2,400, 2,700, 2,100 | 0 | 4, 20, 5 |
| WAL writes of 20 ms; 7,000, 14,000 and 50,000 offered | 7,200, 10,800, 10,900 | 0 | 55, 56, 60 |

These runs still took the lowest latency as the window's base. During the two larger surges on the link, the small client failed over 1% of its appends, because it shares that link.
An earlier version, with a minimum window of 256 KiB, had 3 to 9 elections in the disk, established and TLS cases, at a load average near 300. One fell within 10 ms of an election in a separate cluster,
so the machine had stalled; the others are unexplained. A variant with 100 Java producers measured only the generator, which sent about 4,000 appends/s, and was removed.

## Floods
`system-tests/run cases/flooding_clients.py`: the p99 in ms of the others' appends / tail reads, beside one client with 100 connections.

| Flood | Before | After, three runs |
| --- | --- | --- |
| None | 7 / 7 | 19 / 23; 14 / 18; 7 / 8 |
| Reads of history | 60 / 109 | 40 / 55; 60 / 76; 25 / 31 |
| Fetch of 20,000 empty partitions | 58 / 7,897 | 37 / 39; 274 / 487; 16 / 19 |
| ListOffsets of 20,000 partitions | 80 / 118 | 45 / 56; 35 / 51; 14 / 22 |
| All Metadata | 87 / 150 | 23 / 29; 52 / 76; 12 / 17 |
| Pipelined ApiVersions | 618 / 1,810 | 25 / 30; 34 / 41; 15 / 20 |
| Appends | 403 / 487 | 48 / 57; 49 / 65; 32 / 43 |
| Unread Fetches | 25 / 62 | 27 / 35; 23 / 41; 18 / 23 |

Another client's Metadata took up to 5.7 s beside unread Metadata and 8.0 s beside pipelined requests. Afterwards it took at most 61 ms beside any flood.

## What is not reached
- **Nobody starves, but the p99 more than doubles** for most floods: by up to 5 times, and by 19 to 27 times in one phase of wide Fetches, whose first three seconds had stalls of up to 420 ms. A wide request still runs in steps that cannot be interrupted.
- **Producers with a timeout of 1 s waste a saturated link.** With 200 librdkafka producers at twice its capacity, the leader sent 3 to 5 MB/s of a possible 12 during the surge, because repeated requests fill its other direction.
  It sent 3 to 9 MB/s before the window. Both recover within about 16 s, as the producers' backlog drains.
- **`stalled_leaders.saturated_links` still fails.** Each node's link carries client requests and replication in the same direction, and 50 clients' TCP flows displace the two of the leaders before any request is read.
