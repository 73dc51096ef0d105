# Records for a deleted user

**Found by** a model-made test of the limits and guards. A Fetch that was waiting when `user delete` or `acl revoke` returned received a
record that was appended 3 s later. The deleted user's idle connection stayed open.

**Cause.** A connection applied a new policy only at the start of its next request.

**Fix.** `PolicyMonitor` applies a new policy to all connections of an event loop: within 100 ms, and before any request starts or
continues. It closes those whose user or password is gone. A request that has waited, of any API, continues only if its user has lost no
permission since it began; otherwise its connection is closed. A new grant closes nothing.

**Cost.** Revoking a grant or lowering a role closes the user's connections that have a waiting request, also for other topics. Clients
reconnect.

**Test.** `AuthorizationTest.waitingFetchGetsLaterRecordsOnlyWithItsGrant` keeps the connection open without the fix.
On real processes: `security.waiting_fetch_of_removed_user`.
