# A node with an empty disk stopped librdkafka permanently

**Symptom.** In the model-made case `random_disk_faults.py`, the producer got no acknowledgment for 30 s after the cluster was healthy again, in 3 of 4 runs.
Each time, a node had just returned with empty directories.

**Wrong guess.** The machine was overloaded, and the producer's timeouts were 1 s. Its debug log showed no connection attempt at all.

**Cause.** Until it has joined, the node had an empty view, and answered Metadata with no brokers. librdkafka drops each broker that a response omits
("Decommissioning this broker"), and then only logged "no usable brokers". It did not return to its bootstrap addresses.

**Fix.** Such a node closes the connection, so the client asks another one. Listing only itself would leave the client with a node that may never join.

**Tests.** `old_disks.test_metadata_of_empty_node` checks the response. Two directed cases with a real producer passed without the fix. In both, the other nodes were down as well,
whereas the producer in the log still had a connection to one.
