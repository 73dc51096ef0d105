# Producers behind a slow link do not recover from an outage

**Found by** a model-made test of stock clients. It is open.

**Symptom.** 40 librdkafka producers shared 20 Mbit/s at half its capacity, with nodes of 256 MiB. From 50 to 70 s after an outage of 20 s, they got 195 and 290 of 600 appends/s.
It held at 50 Mbit/s, and with batches of 100 KB.

**Cause.** Their batches of 1 MB exhaust the memory for incomplete requests. A node then closes each connection that has taken 2 s for its request, although it progresses,
and the client sends it again.

**Not built.** Counting the 2 s from the last byte would let a few clients that trickle hold all of that memory, and stop the large appends of all others.

**Test.** `congested_clients.producers_behind_slow_link`. It passes since [a sender counts as stalled only without progress](../../decisions/client-shares-and-quotas.md).
