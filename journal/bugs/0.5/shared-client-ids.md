# A second kafka-python process fails the records of the first (open)

**Found by** a model-made test of release 0.4, on real processes.

**Symptom.** After a move, one or two records fail with `NotLeaderForPartitionError` when a second process with the same address and client ID starts.

**Cause.** `SwitchFence` takes the second process's first append for the first one's switch to the new leader.

**Left to try.** Refuse only appends that reached the previous leader before the direct one.

**Test.** `shared_client_ids.second_kafka_python_process_after_move` is expected to fail.
