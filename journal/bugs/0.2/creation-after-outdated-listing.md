# `createTopics` of our client created nothing

**Found** by a model-made test of the clients. A restarted node listed a deleted topic, and the call timed out after 30 s.

**Cause.** The client sends CreateTopics only for topics that Metadata does not list, so that it starts without the catalog. It then
only waited for the topic.

**Fix.** The wait creates a topic that a node reports as unknown, which a node does only after it has asked the catalog.

**Cost.** None.

**Test.** `FlotillaClientTest#createsATopicThatAnOutdatedNodeHasListed`.
