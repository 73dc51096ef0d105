# kafka-python stalled at a large record

**Found by** a model-made test of the Kafka protocol. A partition stayed at a record of 200 KB while another one had traffic.

**Cause.** Only the first batch of a response can exceed its limit. A partition that was left out kept its turn only within a fetch session, and
this client has none and always lists its partitions in the same order.

**Fix.** The connection remembers the first partition that was left out, and the next full request begins there. A higher limit would not
help a batch of 1 MiB, or a partition behind a long backlog.

**Cost.** A response can have another order than its request.

**Tests.** `FetchTest.partitionThatDidNotFitIsReadFirstByTheNextSessionlessFetch`; the case `stock_clients.large_record_in_kafka_python`.
