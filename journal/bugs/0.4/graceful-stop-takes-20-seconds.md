# The graceful stop of a leader took 20 s with few clients

**Symptom.** In the audit, SIGTERM took 20 s on a leader with a handful of clients. A voter that was down meanwhile was replaced.

**Causes.** The [gradual migration](../../decisions/gradual-migration.md) should end as fast as the destination grants permits. The first suspect was the fixed period alone,
but a client with a permit leaves after one append. The code had four ways to reach the limit, and `MigrationScenarioTest` now has a test for each.

| Client | Why the node waited | Now |
| --- | --- | --- |
| It opens a connection per request, as the audit's client with stale routes does | Each connection looked like a client that had yet to be told | Only connections that appended before the handover count |
| It ignores redirects | A redirected request renewed the wait as a forwarded one did | A connection counts until its first redirect |
| Any, while the destination gets over 150 new producers per second | There was no permit, and the fallback period was 20 s for any number of clients | The period is 0.1 s per client, from 1 to 20 s |
| librdkafka with many partitions | A hint covers one partition, and the error that makes it refresh came after 12 to 24 s | On a node that stops or retires, it comes 1 s after the first hint |

**Rejected without a run.** A period of the client count over 150 per second would give a destination that rate from each source. Ten per second leaves room for 15 sources.

**Cost.** Sources with fewer than 200 clients have different periods, so they no longer agree on a client's point. A librdkafka producer
with rarely used partitions has one backoff of 100 ms when their leader's node leaves. 3,000 clients still take 20 s, at 150 per second.
