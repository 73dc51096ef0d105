# A waiting maintenance command undoes a later one (open)

**Found by** a model-made test of maintenance, on real processes.

**Symptom.** One operator ran `node maintenance stop 3 --wait` while the node was down. Another ran `start 3`, which succeeded. Within a second, the node was out of maintenance again.

**Cause.** `--wait` polls by repeating its request, because only that request's answer has the pending work.

**Not tried.** A request that only reads the progress. It would extend the admin API, and nodes of 0.2 would refuse it during a rolling upgrade.

**Test.** `maintenance_polls.start_beside_waiting_stop`, an expected failure.
