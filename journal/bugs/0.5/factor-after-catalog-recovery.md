# A cancelled change of the replication factor is carried out (open)

**Found by** a model-made test of release 0.4, on real processes.

**Symptom.** A recovery of the catalog reports a paused raise to five voters as cancelled, yet every group copies to five.

**Cause.** `CatalogRecovery.cancelOperations` does not restore the previous counts, and `adoptTopology` takes the raised target.

**Left to try.** Restore the counts after the adoption, unless the topology shows the change as complete.

**Test.** `recovered_operations.paused_raise_after_catalog_recovery` is expected to fail.
