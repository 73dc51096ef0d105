# A node that joined an upgraded cluster dropped its first reports

**Found by** a model that read the logs of an upgrade test.

**Symptom.** The new node logged the ERROR "Dropped a frame above the cluster's format version", and registered only with a later report.

**Cause.** A joining node takes the format version of the bootstrap record, which is that of `init`, and learns a later one from its peers' frames.
Its first report precedes those, and quotes the topology's version vector, whose `ChangeId.digest` needs version 5.

**Fix.** It also takes the version that the received topology needs. No cluster writes such a value before `upgrade finish`. Omitting the digests instead would hide a divergence from the catalog.

**Cost.** A join decompresses the topology's layout twice.

**Test.** `PendingUpgradeTest.nodeThatJoinsAfterTheUpgradeDropsNoFrame`.
