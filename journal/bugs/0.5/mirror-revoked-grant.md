# A mirror that had lost a grant reported no lag

**Found by** a model-made test of release 0.4.

**How it showed.** After `acl revoke` at the source, a mirror of all topics called the topic deleted and reported `lag_ms` of about 100, and `--once` succeeded with 10 of 20 records.

**Cause.** A listing omits what the user may not describe, and the mirror took absence for a deletion. The same held for consumer groups.

**Fix.** The mirror requests by name each mirrored topic and each group of the target that the listing lacks. A refusal fails the topic, and is retried. For a group it counts only
if the group has a mirrored offset, because the target's own groups are hidden at the source too. What was never visible cannot be known.

**Cost.** One more request to each node per round while the target keeps the copy of a deleted topic, and 17 requests to the target at the start.

**Tests.** `cases/mirror_grants.py`.
