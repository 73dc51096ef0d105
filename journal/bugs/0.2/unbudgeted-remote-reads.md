# Reads of moved history had no byte limit

**Found by** a model-made reading of the read path; it was not reproduced on real processes. A poll starts the reads of all
its partitions at once, by an estimate from the remaining records. Each read returns a whole batch of up to 1 MiB. The store
bounds local reads, and nothing bounded those on other nodes, so one Fetch or OffsetForLeaderEpoch for 4,000 moved
partitions could ask for gigabytes.

**Fix.** `RemoteReadQueue` lets a node request 32 MiB at a time, and half of that from one list of sources, so an
unreachable holder leaves room for the others. Further reads wait, and fail with a retriable error after 2 s. A queue alone
would only collect the same bytes more slowly, so `PollResponse` now drops the batches that it cannot send as they arrive.
It keeps the earliest partitions and not the first results, so a slow read cannot lose every time.

Refusing at once, as the store does, was rejected: consumers would get errors after every move of more than a few partitions.

**Cost.** A node runs 16 reads of large segments per holder at a time.

**Tests.** `RemoteReadQueueTest` and `PollResponseTest`.
