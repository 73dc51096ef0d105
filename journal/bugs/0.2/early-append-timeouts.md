# Our client gave up appends before their timeout

**Found** by a model-made test of the clients. In an outage of 36 s, 303 appends failed instead of about 60, one after 0.5 s.

**Cause.** The deadline of the oldest append failed all five batches of its partition, which also held every later append.

**Fix.** Each append expires by itself. Refused batches at the end of the window return their appends to the queue and give back their
sequences. A batch that may be stored is sent on unchanged while it or a later batch has an unexpired append, and reports
`OutcomeUnknown` for the expired ones. Requeuing only the refused batches would still have failed about 20 appends early.

**Cost.** An append with an unknown outcome can be stored by the client's own retry up to one timeout after its result.

**Tests.** `ProducerTest#expiryOfOneAppendDoesNotFailALaterOne`, and the case `client_library.operation_timeout`.
