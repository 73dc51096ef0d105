# One OffsetFetch for all groups exhausted the heap

**Found by** a model-made test of consumer groups. A Java admin client asked for 800 groups of 4,000 offsets in one
call. One coordinator after another exited with `OutOfMemoryError`. DescribeGroups had the same fault, by reading.

**Cause.** All groups of a request were copied at once, and an offset of 15 bytes becomes objects of several hundred.

**Fix.** `GroupQuery` reserves an estimate from the budget for copied state, and reads as many groups at a time as fit.
A group has at most one offset per partition of the cluster. Once the response has heap / 32 bytes, or after 5 s, the
remaining groups get `COORDINATOR_LOAD_IN_PROGRESS`, and the Java admin client asks for those again. The first group is
always answered. ListGroups and DescribeLogDirs reserve from the same budget. A consumer names its partitions, so its
request does not use that budget.

Stopping whenever the budget is exhausted was rejected: small requests would get errors because of other clients, and
not every client retries a description. The limit therefore depends on the request alone.

**Cost.** A call for more than the limit takes several requests, with the client's backoff between them. Such requests
run one at a time on a node.

**Tests.** `RequestMemoryTest.groupsBeyondTheResponseLimitGetARetriableError`; the case
`memory_limits.offset_fetch_for_all_groups`.
