# Damage to WAL records that no replica needs

Found by a model-made reading of [the damaged files](../../decisions/damaged-files-and-disk-reserve.md), and reproduced in the simulator.

**How it showed.** One flipped bit in the WAL voided all replicas of its node, although every manifest was newer than the damaged
batch. The current WAL file is never released, so an idle node always has such batches. On two nodes it cost their groups the majority.

**Cause.** The replay verified the log from its head, whatever the manifests needed.

**Fix.** The replay continues at the next intact batch if that begins at or before the first record that any manifest needs. A missing
end of the log is accepted if the marker is exactly one record below that. After a reboot the marker can be behind, but the replicas
then [wait for evidence](rolled-back-voters.md) in any case. Damage to a needed record still voids the node, because the log does not
say whose record it was.

**Cost.** None. Release 0.2 still takes such a log for lost writes.

**Tests.** `WalLostWritesTest#skipsOnlyDamageThatPrecedesEveryNeededRecord` and
`LostWritesTest#keepsReplicasIfManifestsCoverDamagedWalRecords`.
