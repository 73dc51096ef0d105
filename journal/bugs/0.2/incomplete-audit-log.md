# The audit log omitted grants, names and statuses

Found by a model-made test of the guards.

The URI, the body and the status of a call were joined, and cut at 2,000 characters. So only 23 of 40 grants were recorded, and a long
query hid which topic was deleted and with what result. A body over 8 MiB was answered by Netty's aggregator, ahead of the audit, with an
empty 413. Separately, the warning about an evicted consumer group printed its ID unescaped, so a client could forge an audit line.

An admin call is now recorded with its path and its whole body, which the API has already bounded. Refusals, which anyone can cause, are still
cut. An oversized request continues as a malformed one, so it is audited and gets `invalid_request`; the node then reads on for up to 5 s,
because closing at once would reset the connection before a sending client sees the answer. The warning has gone with the eviction of groups.

**Cost.** One audit line can have several megabytes.

Tests: `AuditLogTest`, `AdminServerTest`, and the case `security.audit_of_large_requests`.
