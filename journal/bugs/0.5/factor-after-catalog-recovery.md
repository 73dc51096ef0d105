# A cancelled change of the replication factor was carried out

**Found by** a model-made test of release 0.4, on real processes.

**Symptom.** A recovery of the catalog reported a paused raise to five voters as cancelled, yet every group copied to five.

**Cause.** `CatalogRecovery.cancelOperations` did not restore the previous counts, and `adoptTopology` took the raised target.

**Fix.** `InterruptedFactorChanges` restores the counts after the adoption, also if only lost entries have started the operation.
Restoring them always would undo a raise that lost entries have reported as succeeded. So a change that every data group has completed stays, and is reported as succeeded.

**Cost.** `RecoverCatalog` has a flag of format version 5. A recovery before `upgrade finish` behaves as in release 0.4.

**Tests.** `InterruptedFactorChangesTest` and `recovered_operations.paused_raise_after_catalog_recovery`.
