# The retry of an admin change undid a later one

**Found by** two independent model-made tests of release 0.4, on real processes.

**Symptom.** `topic alter --retention-bytes` took effect, but its node was cut off before the response. Another operator removed the limit. The command's retry set it again, and retention
deleted 50 of 50 acknowledged records. The documented retry over HTTP did the same at a node whose wall clock was 10 s behind.

**Causes.** The command fetched a new `flotilla-time-ms` for each attempt, so each looked like a first one. And a node subtracted that value from its own wall clock, whichever node had issued it.

**Fix.**

- A retry adds `flotilla-retry-ms`, the time since its first attempt by the caller's monotonic clock. The fence then refuses it if another request has changed its subject since.
- An attempt does not count if its failure has `flotilla-no-effect`, which the node sets unless a check of the sender has passed. Requests with an ID need no date.
- The time header names its process and that one's monotonic clock. Any other process takes it for 30 s old, the documented maximum.

| Option | Why not |
| --- | --- |
| The command repeats its first header | After a failover it would count as 30 s old, and conflict with the operator's own previous command |
| Refuse a time in the future | It leaves every skew below the retry's delay |
| Date every retry back | A catalog replica knows no changes from before its start. So each command that waits for starting nodes would be refused |
| A catalog index as the token | Not every change raises the version that nodes know, and a node's version can lag |

**Cost.** A retry is refused, with the advice to check the result, if the catalog's leader has started after the first attempt. Behind a load balancer, a change of a subject that was changed in the last 30 s
succeeds only when both connections of an attempt reach one node. At a load of 190 on 32 cores, a `partition resume` that was delayed beside the end of an import was refused so for its whole 20 s, and had to be run again. A node of 0.4 refuses the header of a later release with status 400, and ignores the new one.

**Tests.** `AdminConnectionTest.datesRetryBackOnlyToAttemptThatCanHaveTakenEffect`, and the cases of `command_retries`, with skews of 3 and 10 s.
