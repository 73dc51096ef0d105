# An abandoned maintenance request overwrote a later one

**Found by** a model-made case on real processes, which delayed one node's packets for 0.2 s.

**Symptom.** A caller gave up `maintenance start`, and another node confirmed `maintenance stop`. The node then entered maintenance.

**Cause.** The controller answered a request that changed nothing without a command, so the abandoned request's fence saw no conflict.

**Fix.** Such a request is committed too. Recording it only in memory would miss an abandoned command that is proposed and not yet applied.

**Cost.** Each poll of `--wait` adds an entry to the catalog's log, and a line to its leader's log. A model-made test counted 8 per second, so the
command now backs off to one poll per second. It fails if the catalog cannot commit for 30 s, as with frozen disks.

**Test.** `LateRequestScenarioTest.delayedMaintenanceDoesNotUndoRequestThatChangedNothing` and the case `abandoned_requests.maintenance_without_retry` failed before the fix.
