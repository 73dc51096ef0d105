# Kafka Streams stays blocked after a delivery timeout (open)

**Found by** a model-made test of release 0.4, on real processes.

**Symptom.** After one output partition was unavailable for 132 s, a healthy one answered `REQUEST_TIMED_OUT` until Streams shut down. With one stored batch it shut down at once.

**Cause.** The producer raises its epoch, and Streams repeats its output with the input's timestamps. `DuplicateFilter` takes that batch for one that librdkafka has renumbered.

**Left to try.** Compare the first batch of an epoch only for clients that renumber. That decision must travel with a forwarded append.

**A way into it.** Streams' purge can delete the original of a retry within 0 to 120 s, which then times out, and records count twice. Segments should stay for longer than a delivery timeout after their last deletion.

**Tests.** The cases of `streams_replay` and `streams_purge` are expected to fail.
