# A test of the Fetch size presumed a fast poll

**Found** by CI, where `FetchTest.responseSizeGrowsForAHistoryReaderUpToTheLimit` failed once: the fourth response had 2,002,880 bytes instead of at most 1,048,576.

**Cause.** The test was older than the rule that a response can have the base limit once for each 10 ms of the previous poll and round trip, up to four times. It thus required a poll of under 20 ms of real time. The product was right.

**Fix.** The test stores 5 MB instead of 2 MB, so that four times the limit can be exceeded. Each full response must fill a multiple of the limit from 1 to 4, unless [its fourfold growth is less](tests-and-paused-threads.md), and the test reads on until one has the base limit, so a delay that is always computed too high still fails.
`FetchAllowanceTest` has the exact factor for each delay. An injected clock would not have sufficed, because the round trip comes from the kernel.
