# `upgrade finish` succeeded at a node of the earlier release

**Found by** a model-made test of upgrades, on real processes.

**Symptom.** The first `--admin` node still ran 0.2. The command printed "The cluster has format version 2" and exited with 0.

**Cause.** A node raises the cluster to its own latest version, and the command printed any result.

**Fix.** The command fails if the version is below that of its own release. That costs nothing.

**Test.** The case `pending_upgrades.finish_at_node_of_previous_release`.
