# The authorizer's cache exhausted the heap

**Found by** a model-made test of the guards. A user with a prefix grant opened connections that each named 4,000 absent
topics once. The node exited with `OutOfMemoryError` at connection 186 (256 MiB).

**Cause.** Each connection cached up to 16,384 allowed names, which is 5 MB.

**Fix.** The connections of an event loop share one `AuthorizationCache` of 2 MiB, which is emptied when it is full or the
policy changes. Its key is the instance of the user, so a decision never outlives a change of the grants.

**Cost.** Beyond about 20,000 pairs of user and topic per event loop, some checks scan the user's grants again.

**Tests.** `AuthorizationCacheTest`; the case `memory_limits.authorizer_cache`.
