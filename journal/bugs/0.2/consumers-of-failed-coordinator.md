# Consumers keep calling a failed coordinator (open)

**Found by** model-made tests of consumer groups.

**librdkafka** loses its assignment when its coordinator goes silent, although the new coordinator keeps the member. A protocol trace of 2.13 at its defaults
shows why no node can prevent that. After the pause, the client sent one Heartbeat to the paused node, and no request to any node until its own session
timeout revoked the assignment, 45 s after the last response. In one of two traces it had no connection to another node, which could have been closed to
cause a refresh. A `socket.timeout.ms` below the session timeout avoids the rebalance.

**kafkajs** uses up its retries at the dead coordinator, and then joins as a new member. The group waits for the session of its former member to end.
The request does not name that member, and removing a silent one early could give a partition to two running consumers. This was not built.

**Tests.** `consumer_groups.silent_coordinator` is expected to fail. `system-tests/compatibility/run clients` reports the stall of kafkajs.
