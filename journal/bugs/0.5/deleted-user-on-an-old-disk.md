# A node that started from an old data directory forwarded a deleted user's requests (partly open)

Found by a model that checked the promises on real processes.

**Symptom.** All nodes had confirmed a user's deletion. A follower was then started from an earlier copy of its data directory. For about 0.1 s it authenticated the user and forwarded its appends, which were acknowledged (2 of 2 runs).

**Cause.** A node serves by its saved topology until it has the catalog's. The leader [checked the age of the sender's users](unconfirmed-removals.md) only if the sender was retired.

| Option | Result |
| --- | --- |
| Authenticate nobody after a start until the catalog has answered | Not built. Authentication must continue without a catalog quorum, and a timeout would delay each restart of all nodes |
| Refuse each forwarded append that precedes the leader's users | Not built. Each change of a user would fail the appends in flight on all nodes |
| Refuse it only if the leader had seen the removal before the sender opened its session | Chosen. A restarted node always opens a new session, and a running one confirms the removal itself |

**Fix.** The leader remembers the version in which it last saw a user change or disappear, or the revocations change. It refuses, retriably, an append that was admitted before the removal that its session began with, and each poll that precedes the latest one.
That also covers a node in service that was down during the removal.

**Cost.** A forwarded poll is repeated if it crosses such a change. A node that has missed one forwards no request of a user until it has the topology.

**What remains.** The node still authenticates the user for that moment. A leader that has itself restarted since the removal does not know its version, and accepts the requests.

**Tests.** `old_disk_users` and `RetiredSendersTest`.
