# DescribeConfigs returned the former retention

**Found by** a model-made test of consumer groups and topics: 7 of 100 calls right after an acknowledged change.

**Cause.** The handler let an owner confirm the topic's identity, and then read the retention from the local view.

**Fix.** It asks the catalog first. Without an answer in 250 ms, it uses the view only if that is
[recent](outdated-partition-count.md), and otherwise answers `REQUEST_TIMED_OUT`.

**Cost.** Up to 50 ms per call, because refreshes are shared and spaced, and 250 ms during an outage of the catalog.

**Test.** `ControlApiTest.describeConfigsHasTheRetentionThatTheCatalogHasAcknowledged`, which got -1 before the fix.
