# A second kafka-python process fails the records of the first (open)

**Found by** a model-made test of release 0.4, on real processes.

**Symptom.** After a move, one or two records fail with `NotLeaderForPartitionError` when a second process with the same address and client ID starts.

**Cause.** `SwitchFence` takes the second process's first append for the first one's switch to the new leader.

**Why no rule is exact.** One process sends X to the previous leader, refreshes its metadata, and sends Y to the new one. If the network delays X, it must be refused, or it follows Y in the log.
If a second process has sent Y, X should be stored. Both cases have the same connections, client ID and bytes at the same times, because kafka-python 2.0.2 sends nothing that names a process.
The fence keeps the order, and reports the failure.

| Option, none of them built | Why not |
| --- | --- |
| Refuse only appends that reached the previous leader before the direct one | The delayed X arrives after it, and would be reordered |
| Admit an X whose timestamp is above Y's | Applications can set timestamps |
| Hold Y until the first connection has sent more requests than a process has in flight | That limit is a setting of the client, and a slow producer never reaches it |

**On Apache Kafka 4.4** the move alone failed 33 records of a single process with the same error (`producer_faults_on_kafka.kafka_python_fails_records_at_move`, one run).

**Test.** `shared_client_ids.second_kafka_python_process_after_move` is expected to fail.
