# The audit log lacked entries of large Kafka calls, and health checks by HEAD were refused

**Found by** a model-made test of release 0.4.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Of ten users that `kafka-acls.sh` granted, four were in no audit line | The call was cut at 1,000 characters, also for passwords and quotas | `PolicyCalls.authorizeEntries` writes a line per entry. One long line would have no bound |
| With TLS, `HEAD` and `OPTIONS /health/ready` got 401 and an audit line | Only the last handler knew those methods | The route does, so access and audit agree with it. A body is buffered only for a POST, which always has credentials |

**Cost.** A request of n entries writes n lines. Health checks by other methods than these three get 404.

**Tests.** `security.audit_of_kafka_entries`, `.health_check_methods`.
