# A static member was fenced after an outage

**Found by** a model-made test of release 0.4, on real processes.

**Symptom.** After an outage longer than its session timeout, a busy librdkafka consumer stopped with "Static consumer fenced", as it does on Kafka.

**Cause.** It clears its member ID at its own timeout, and sends heartbeats until the application polls. The coordinator had kept the member, and took the empty ID for a rival's.

**Fix.** An empty member ID gets `UNKNOWN_MEMBER_ID`, so the client joins again.

**Cost.** A replaced member that has also timed out replaces its successor, as a restarted one does.

**Test.** `static_members.busy_member_after_outage`.
