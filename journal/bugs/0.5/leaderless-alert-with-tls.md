# With TLS, a lost majority fired no alert for it

**Found by** a model-made test of release 0.4.

**How it showed.** After the kill of two nodes of three, only `FlotillaCatalogUnavailable` fired, whose runbook said that appends continue.

**Cause.** The survivor's users expire after 30 s, so it refused Prometheus's password before the 30 s of `FlotillaGroupLeaderless` had passed.

**Fix.** While no node of the job can be scraped, the rule uses the last values. Serving `/metrics` to expired users instead would let a deleted user read them without a limit.

**Cost.** Operators must install the new rules. The last values count for an hour, because Prometheus loads that range at each evaluation; then only `FlotillaCatalogUnavailable` remains.

**Tests.** `alerts.lost_majority` with Prometheus, and a case in `monitoring/alerts-test.yml`.
