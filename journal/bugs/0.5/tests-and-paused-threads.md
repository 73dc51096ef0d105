# Tests of the Maven build failed if a thread was paused

**Found by** a model-made search after [a test of the Fetch size](fetch-size-test-and-real-clock.md) had failed in CI. It read the tests on real threads beside the product's uses of the clock, and ran them on two shared CPUs with pauses
of 30 ms to 1.5 s: of the whole JVM by SIGSTOP, and of a random quarter of its threads through the debugger interface. Only the second kind shows a race between two threads. No cause was a defect of the product.

| Test | Cause | Failures before | Fix |
| --- | --- | --- | --- |
| Each Kafka test with an unknown topic | A request waits 250 ms for the catalog, and then gets another error code | 3 of 21 for one of them | The timeout is a field of `KafkaServerOptions`. `TestServers` sets 1 h, except with a silent catalog |
| `BackpressureTest` | A `stallTimeout` of 1 s took the paused test for a stalled client | 12 of 21 for the slow sender | 1 h, and 4 s in the three tests of that timeout |
| `ProduceTest`, a stopping node | A client that pauses for 500 ms is idle | 2 of 21 | The end of the output must follow 500 ms of measured time |
| `OverloadTest`, a request near its timeout | With 400 ms, the queue could be empty before the test waited for it, and a delayed refusal became a timeout | 2 | No such wait, and 4 s |
| `QuotaTest`, the Java producer | A paused producer stayed below its quota | 2 of 2 | It sends until it is throttled, and the rate is checked after each record |
| `QuotaTest`, abandoned requests | `Socket.close` leaves the descriptor open until a blocked write has returned | 2 of 81 | `RawClient.close` waits for its writer. A response also proves that the event loop has read the requests |
| `AdminConnectionTest`, a refusal | After 600 ms without an answer, the client rightly tries the next node | 1 of 1 | No liveness check in this test |
| `AdminConnectionTest`, `ServerTest` | Probably the loading of Jackson on the event loop, which then exceeded a probe's 5 s or a stall's 3 s | 1 each | They and `AdminSenderTest` first send a request to a temporary server |
| `AdminConnectionTest`, the date of a retry | A fixed threshold of 1.6 s | By reading | Bounds from measured times |
| Three tests of idle or silent connections | Their sleep could begin before the server had accepted the connection | By reading | A later connection is answered first |
| `ControlApiTest`, a silent catalog | It counted refreshes without waiting for the node thread | By reading | It waits for the first |
| `ProducerTest`, a slow leader | Its setup had to connect within 200 ms | By reading | The first append connects |
| `FetchTest`, after its first repair | After a slow second poll, the limit exceeds the fourfold growth, so the third response does not fill it | 11 of 22, with random delays added in `FetchAllowance` | A response must fill the smaller of the two. 22 of 22 passed |
| `NoOpClusterTest` | Another process could take its port | By reading | The port stays bound |

**After the fixes.** With the same pauses, the first three passed 14 of 14 runs, the overload and the Java producer 13 of 13, the abandoned requests 86 of 86, `AdminConnectionTest` 5 of 5 and `ServerTest` 3 of 3. All 648 tests of `service/kafka` passed once under each kind of pause.
Seven deliberate defects each failed the changed test that covers them: no idle time in a drain, no progress of a slow sender, no shedding, twice the quota, a retried refusal, and a retry that is dated back always or too little.

**Tried and failed.** Waiting for the count of held appends did not repair `OverloadTest` (1 failure in 14): a refusal that is reported as a timeout has no append.

**No failure.** The client library in ten runs, and the backup, the mirror and the certificates in one. 37 integration tests of ten classes passed once while their nodes, commands and test JVM were paused for up to 2 s.
The other integration tests were only read.

**What remains.** The product's own thresholds still apply in tests. A stall of 3 s makes a node refuse a change, and fails a test with a raw client. The client library leaves a proxy after 1.2 s of silence and a connection after 1 s, which fails a test
if the pause falls within one round trip. `CrashIT` fails if it is paused for a whole resize. Four tests of the client library skip their last assertion after a measured pause.

**Cost.** The tests of `service/kafka` take about 17 s longer. The product's values are unchanged.
