# A restarted leader served its clients in the interpreter

**Found** by a model-made run that cut the power of all servers under 5,000 TLS clients.

**Symptom.** Appends stalled for 33 s, although the leaders were back after 9 to 14 s. Clients failed with "no authentication within 10 s", and accept queues overflowed.

**Cause.** The eager compilation queued 11,000 methods at once, and the JVM scans its whole queue for each of them. The listener also accepted only one connection per iteration of its loop.

**Fix.** `ClassPreloader` initializes classes at the pace of the compiler, and a poll accepts 64 connections. [The experiments](../../experiments/restart-under-load.md) have the options, the smaller fixes and what remains.

**Cost.** A node listens up to a second later than one without eager compilation.

**Tests.** `ClassPreloaderTest`, `ListenerTest`, `HandshakeQueueTest.queuedClientKeepsItsPositionBeyondTheTimeout` and `BrokerTest`. None of them times a restart.
