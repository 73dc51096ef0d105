# Lookups by timestamp exhausted the heap

**Found by** a model-made test of the guards. 100 librdkafka consumers called `offsets_for_times` for 16 partitions
with one batch of 500 kB each. The leader exited with `OutOfMemoryError` (256 MiB), and so did its successor.

**Cause.** A request ran eight queries at a time, and nothing limited the requests. The batches waited for the search
threads in an unbounded queue.

**Fix.** A query reserves 2 MiB of a node-wide `SharedBudget` before it reads, and keeps them until its search has ended,
also if the connection closes. `MemoryBudget` was not used, because each event loop has its own, and each can be
exceeded by one request.

The first version reserved again for each query. Under 1,000 connections the requests then took turns, which delays all of
them to the end of the burst, past any client's timeout. A request now keeps its reservations until it has no query left.

**Cost.** One query runs per 64 MiB of heap. One request takes at most half of them, since a model-made test found that a
single client's lookups in unreachable history delayed all others. Two such requests still did so, for 2 s per partition. A query that ends
as unavailable now returns its reservation, so another request waits for single queries
(`unavailableTimestampLookupYieldsItsReservation`).

**Tests.** `RequestMemoryTest.timestampLookupsOfAllConnectionsShareOneBudget` and
`.startedTimestampLookupEndsBeforeALaterOneStarts`; the case `memory_limits.timestamp_lookups`.
