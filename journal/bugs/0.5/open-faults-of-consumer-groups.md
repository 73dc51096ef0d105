# A needless rebalance (open)

**Found by** a model-made test of release 0.4, on real processes.

| Symptom | Cause | Left to try | Expected failure |
| --- | --- | --- | --- |
| A coordinator that was cut off for 8 s rebalanced 2 of 12 Java groups | `ClientProfile.canRouteByMetadata` takes a Java consumer for a producer, which gets a topic without partitions | Close the connection instead | `java_groups.cut_off_coordinator` |
