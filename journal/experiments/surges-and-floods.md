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
| Links of 100 Mbit/s; 2,200, 4,000 and 15,000 offered (minimum window of 256 KiB) | 2,400, 2,800, 3,500 | 0 | 7, 6, 39 |
| WAL writes of 20 ms; 7,000, 14,000 and 50,000 offered (the same version) | 7,300, 9,200, 10,000 | 3 | 55, 56, 54 |

That earlier version also had 4 and 9 elections with established producers and TLS, at a load average near 300. One of the disk case's elections fell within 10 ms of one of a separate cluster,
so the machine had stalled; the others are unexplained. A variant with 100 Java producers measured only the generator, which sent about 4,000 appends/s, and was removed.

## Floods
`system-tests/run cases/flooding_clients.py`: the p99 in ms of the others' appends / tail reads, beside one client with 100 connections.

| Flood | Before | After, two runs |
| --- | --- | --- |
| None | 7 / 7 | 19 / 23 and 14 / 18 |
| Reads of history | 60 / 109 | 40 / 55 and 60 / 76 |
| Fetch of 20,000 empty partitions | 58 / 7,897 | 37 / 39 and 274 / 487 |
| ListOffsets of 20,000 partitions | 80 / 118 | 45 / 56 and 35 / 51 |
| All Metadata | 87 / 150 | 23 / 29 and 52 / 76 |
| Pipelined ApiVersions | 618 / 1,810 | 25 / 30 and 34 / 41 |
| Appends | 403 / 487 | 48 / 57 and 49 / 65 |
| Unread Fetches | 25 / 62 | 27 / 35 and 23 / 41 |

Another client's Metadata took up to 5.7 s beside unread Metadata and 8.0 s beside pipelined requests. Afterwards it took at most 61 ms beside any flood.

## What is not reached
- **Nobody starves, but the p99 more than doubles** for most floods: by 1.2 to 4 times, and by 19 to 27 times in one phase of wide Fetches, whose first three seconds had stalls of up to 420 ms. A wide request still runs in steps that cannot be interrupted.
- **Producers with a timeout of 1 s waste a saturated link.** With 200 librdkafka producers at twice its capacity, the leader sent 3 to 5 MB/s of a possible 12 during the surge, because repeated requests fill its other direction.
  It sent 3 to 9 MB/s before the window. Both recover within about 16 s, as the producers' backlog drains.
- **`stalled_leaders.saturated_links` still fails.** Each node's link carries client requests and replication in the same direction, and 50 clients' TCP flows displace the two of the leaders before any request is read.
