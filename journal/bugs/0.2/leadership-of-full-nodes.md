# The balancer returned leaderships to a full node

Found by model-made tests of full disks.

**Symptom.** A full node got a leadership every 2 s, and handed it over again.

**Cause.** `LeaderBalancer` and `LeaderEvacuator` did not know that a node resigns by itself.

**Fix.** The balancer skips a node that was full or stalled in the last 30 s. The evacuator chooses one only to empty a node in maintenance.

**Test.** The case `full_disks.stable_leaders`.
