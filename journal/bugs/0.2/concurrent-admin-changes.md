# Concurrent grants and moves got status 503

**Found by** a model-made test with 16 parallel callers.

**Cause.** All changes of one user, and all submissions, had one subject in the check for [late requests](late-admin-requests.md).
Each conflict cost another attempt, and after 1.5 s it was final.

**Fix.** Grants commute with grants, revocations with revocations, and moves with moves of other partitions, so they no longer conflict. `RecentChanges`
keeps the time of the latest change of another kind, so that a later grant does not hide a revocation from a delayed one. A move counts only if it names
at most 100 partitions, each as `TOPIC:INDEX`.

**Cost.** None measured. Changes whose order matters still conflict, which is the purpose of the fence.

**Tests.** `RecentChangesTest`; the case `concurrent_changes.parallel_requests`.
