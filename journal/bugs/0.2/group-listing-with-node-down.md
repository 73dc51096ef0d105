# Listing the consumer groups failed while any node was down

**Found by** a model-made test of consumer groups. `kafka-consumer-groups --list` timed out after a spare node was killed.

**Cause.** The tool sends ListGroups to every broker in Metadata, which listed dead nodes.

**Fix.** The catalog's members add the nodes that they do not hear to their health summaries. Metadata omits a broker that has been in all summaries
of a majority for three rounds, unless a route names it. It stays in the lists of replicas.

**Cost.** A new component of the summary, from format version 3. A listing that starts within about 7 s of the failure can still fail, and so can one
without a majority of the catalog.

**Tests.** `ControlApiTest.offlineNodeIsListedAsReplicaButNotAsBroker`, `GroupHealthScenarioTest`; the case `consumer_groups.tool_with_node_down`.
