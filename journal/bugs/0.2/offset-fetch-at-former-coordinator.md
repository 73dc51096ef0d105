# A librdkafka consumer never read its partitions

**Found by** a model-made test of consumer groups: 7 of 280 consumers that joined during resizes kept their partitions and got no record.

**Cause.** The OffsetFetch after the assignment reached the former coordinator. On `NOT_COORDINATOR`, librdkafka looks for the coordinator but
does not repeat the request, and a change of coordinator causes no rebalance that would.

**Fix.** From version 7, a retriable error of the group also lists each requested partition with `UNSTABLE_OFFSET_COMMIT`.
`rd_kafka_handle_OffsetFetch` retries on that code, whatever the group's error is. Closing the connection was not built, because by the client's
source it gives up if the assignment has changed meanwhile. The audit now lets `assign()` fetch its offset.

**Cost.** Such a response is as large as a successful one.

**Tests.** `ConsumerGroupTest.refusedOffsetFetchHasThePartitionErrorThatLibrdkafkaRetries`; the case
`consumer_groups.coordinator_moves_during_assignment`.
