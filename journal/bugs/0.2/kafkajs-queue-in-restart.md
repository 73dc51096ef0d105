# kafkajs lost its queued requests in a restart

**Found by** a model-made test of restarts with SIGTERM: with `maxInFlightRequests: 1`, two of three runs lost 31,602 and 730 records.

**Cause.** A stopping node half-closed the connection at once, and stored only what had been sent. The requests in the client's
queue failed, and [their retry skipped the new leader](kafkajs-loses-records-in-moves.md).

**Fix.** `ConnectionDrain` keeps the connection in service until it has been idle for 0.5 s. kafkajs has been made to refresh its
metadata by then, so its queue empties.

**Cost.** A stop takes up to 5 s while such a client keeps sending, as an idempotent kafkajs does. A queue that takes
over 4 s to send is still at risk.

**Tests.** `ProduceTest.stoppingNodeAnswersRequestsThatKafkajsHasQueued` and `forwarded_appends.queued_kafkajs_sends_in_restart`.
