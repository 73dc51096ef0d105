# A rolled-back catalog restored a shorter retention or a deleted user

Found by a model-made review, and reproduced in the simulator.

**Symptom.** Two voters of the catalog returned to a snapshot, and exceeded the version of the lost topology before they reached another node. No ID was
lost, so all nodes took their topology, with the earlier retention limit and the deleted user. After any rollback, a new operation got the ID of a lost one.

**Cause.** [The detection](../../decisions/diverged-replicas.md#the-catalog) compared only the topology's version and the next partition and group IDs.

**Fix.** The version of the last change of topics never decreases in one log either. Nodes refuse a topology with a lower one, and their reports
lead to a merge. A change of users now raises that version too. A merge skips a million operation IDs.

**Cost and limits.** Every node fetches the topics again after a change of users. Users and operation IDs need format version 3. A later change of a topic or a user
[still hid the loss](isolated-change-hid-lost-one.md). An operation that the catalog accepts before the merge can get a lost ID.

**Tests.** `longerRetentionStaysAfterCatalogHasExceededLostVersion`, `userStaysDeletedAfterCatalogHasExceededLostVersion` and `newOperationGetsNoLostId` in
`CatalogRollbackScenarioTest` failed before the fix.
