# Abandoned requests use the quota (open)

**Found by** a model-made test of release 0.4, on real processes.

**Symptom.** With the failover timeouts, one burst of 10 s of its quota blocked a producer at a tenth of that quota for good. About 12,500 records were stored for 3,200 sent ones.

**Cause.** The requests of a closed connection stay in the `DelayGate`, and are charged and executed later. So each retry times out too.

**Left to try.** Close a connection whose input is shut down while its first request waits for a quota, unless it has `acks=0`. That needs the FIN while reading is paused.

**Tests.** The cases of `quota_timeouts` are expected to fail.
