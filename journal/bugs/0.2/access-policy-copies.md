# Copies of the users and grants

**Found by** a model-made test of the limits and guards. With 48,000 grants, a node outside the catalog ended with
`OutOfMemoryError` after 43 topic creations at a heap of 256 MiB, and after 224 at 1 GiB. 990 users with five grants each did the
same. All such nodes hold the same versions, so whole groups exited together.

**Cause.** `TopologyHistory` keeps 256 topologies as bases of deltas, and removed only their topics. A node that fetches a
topology decodes its own copy of the policy. Reading the code showed more copies: each idle TLS connection kept the policy of its last
request, each SCRAM connection that of its login, and a delta carried the whole policy, encoded anew for each receiver.

**Fix.** The history keeps no policy. A fetched topology shares its unchanged users with its predecessor. Connections keep only their
user ([revoked-access.md](revoked-access.md)). Above 1,000 users and grants, a node gets the compressed layout, which is encoded once,
instead of a delta. Sending the policy only when it has changed would be cheaper, but needs a format change.

That was not enough at the limits: 48,000 patterns of 255 Chinese characters, 37 MB, still ended the catalog's leader at a heap of 256 MiB.
The leader now refuses a grant beyond 4 MiB of patterns (`AccessTest.patternsBeyondTheirTotalSizeAreRefused`).

**Cost.** With a large policy, each change of the topology sends all nodes and groups, compressed.

**Test.** `DistributionTest.fetchedTopologiesRetainNoEarlierPolicy` finds the first policy reachable without the fix.
On real processes: `memory_limits.many_users` and `memory_limits.topics_after_many_grants`.
