# The load generator and the verifier

## The generator's own heap was the first bottleneck

Setup: one 32-core virtual machine that other builds were using (load average 5 to 21), the Kafka
protocol server over a back end that acknowledges at once, 3,000 clients, 4,000 partitions,
200,000 appends/s, no readers, 8 measured seconds, one run per row.

| JVM options of `bench` | p50 | p99 | Max |
| --- | --- | --- | --- |
| ZGC, default heap | 381 ms | 3,146 ms | 3,983 ms |
| ZGC, 1.5 GB fixed and pre-touched | 2.9 ms | 38 ms | 122 ms |
| G1, 1.5 GB fixed and pre-touched | 1.3 ms | 26 ms | 72 ms |
| ZGC, 768 MB pre-touched, same soft maximum | 0.7 ms | 10.5 ms | 51 ms |

My first guess was that the test server had too few network threads; going from 4 to 10 did not remove
the stall. With the default heap, ZGC ran no collection until 2.8 GB were in use, so every allocation
touched a new page, and throughput fell to about 60,000/s for several seconds. The launcher now uses
the last row. The differences between the other three rows may be noise.

The generator allocates about 1.6 KB per append, a third of it the value. Pooling was not tried.

## Verifying in bounded memory

- A hash map from append to offset would take gigabytes at tens of millions of appends. Instead,
  the log of a shard of partitions is summarized in arrays indexed by offset, and the events stream
  past them. Checks that span partitions (duplicates, stored refusals) need three bits per append,
  because sequences are dense within a process.
- Values carry their own checksum, so the history stores none, and the records of a killed process
  whose events were never written can still be checked for corruption, duplication and order.
- Recording every read would make the history four times as large with three tail readers. Runs of
  up to 256 consecutive records are stored as one digest; a mismatch names the run, not the record.
- Linearizability needs no search, because offsets already give the only possible order. One pass
  keeps the latest start time so far and reports any operation that ended before it.

## Reporting

- Appends are attributed to their scheduled second. By completion time, a stall would appear as an
  empty second and be charged to the next phase.
- Infinite latency is the JSON string `"Infinity"` and not `null`, because `null < 10` is true in jq.
- The load starts at a full wall-clock second, so that the histograms of several processes can be
  added; percentiles cannot be.
