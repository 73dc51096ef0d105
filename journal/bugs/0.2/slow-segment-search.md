# A recovery never ended if a search for segments outlasted its timeout

Found by a model-made review, and reproduced in the simulator by delaying the search.

**Cause.** The controller and the survivor ask other nodes for the intact prefixes of segments. The timeout assumed 16 MiB/s and was at most 120 s,
and a search keeps no progress. With many segments or a slow disk, every attempt timed out.

**Fix.** Each timeout of a running node doubles the next one, up to 256 times the first (`SearchTimeout`).

**Cost.** After such timeouts, a search also waits that long for a voter that is down. Abandoned searches still run to their end.

**Not reproduced.** The same review suspected that a file which vanishes on a peer blocks the survivor's copy. With a search that is not delayed,
that recovery ended with a gap before the fix too.

**Tests.** Both tests of `StalledRecoveryTest` failed before the fix when the search was delayed.
