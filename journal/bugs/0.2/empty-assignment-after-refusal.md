# One cut-off node left a kafka-python group without partitions

**Found by** a model-made test of stock clients, on real processes. [The fix for outdated partition counts](outdated-partition-count.md) had caused it.

**Symptom.** A node was cut off from its peers for 15 s. Some consumers of kafka-python 2.3 then read nothing from a healthy cluster, and raised no exception.

**Cause.** That node answered Metadata with `LEADER_NOT_AVAILABLE` for the topic. The client dropped the topic from its cache, joined again, assigned nothing, and
had no reason for another refresh.

**Fix.** In kafka-python's versions of Metadata, that answer lists no brokers. The client then keeps its cache and repeats the request (`ClusterMetadata.update_metadata`).

**Not built.** The stored count, because producers would hash keys by an outdated one. A disconnection, because it fails the connection's open appends.

**Cost.** A client that uses those versions, and knows only the cut-off node, learns no other from that answer
(`refused_metadata`, expected failures). A node cannot tell its request from that of a client with a cache, on a new connection.

**Tests.** `ControlApiTest.refusalOfKnownTopicHasNoBrokersForKafkaPython` and the cases `stalled_consumers.cut_off_node` and `short_cuts` failed before the fix.
