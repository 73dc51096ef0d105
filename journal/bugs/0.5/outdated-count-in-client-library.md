# The client library returned an outdated partition count

**Found by** a model-made test of release 0.4, on real processes.

**Symptom.** `listPartitions` returned the count from before `topic extend`, if a cut-off node answered first.

**Cause.** `ClusterOperations.collectPartitions` read a topic's error only if its cache lacked the topic.

**Fix.** Any error of a requested topic fails the attempt. It costs one more attempt.

**Test.** `library_metadata.partition_count_after_refused_metadata`.
