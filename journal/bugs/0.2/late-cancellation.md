# An abandoned cancellation ended a resumed operation

**Found by** a model-made case on real processes, which delayed one node's packets for 0.2 s.

**Symptom.** A caller gave up `operation cancel`, and another node confirmed `pause` and `resume`. The operation was then cancelled.

**Cause.** `RecentChanges` gave a cancellation no subject, so it conflicted with nothing.

**Fix.** It has the subject of its operation. That costs nothing.

**Test.** `LateRequestScenarioTest.delayedCancellationDoesNotUndoPause` failed before the fix.
