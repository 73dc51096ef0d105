# A new leader compiled while its clients waited

**Found** by a model-made run that recorded the CPU time of each thread in a failover and a growth.

**Symptom.** The optimizing compiler took as much CPU time as the handshakes of 5,000 clients, on a machine with 4 vCPUs.

**Cause.** The connections made about 820 methods pass the JVM's threshold, and the compiler had three times the weight of a handshake loop.

**Fix.** It runs at nice 10, and takes a trained method after 65,536 calls. A first version also raised other thresholds, which cost every leader a fifth more CPU.
[The experiments](../../experiments/jvm-warm-up.md#a-new-leader-with-5000-clients) have the options.

**Cost.** About 7% more CPU for appends in a leader's first 30 s, at 5,000 appends/s.

**Tests.** `ThreadPriorityIT`. Only benchmarks show the threshold.
