# A member could not restart after its seed was reused

**Found** by a model-made test of address changes. The nodes in `--join` were retired, and one of those machines founded another
cluster. The remaining members then exited at every start.

**Cause.** A starting member exits if a seed belongs to another cluster and no seed to its own, which catches a disk in the wrong
machine.

**Fix.** The check passes if the stored topology has, or had, another member at that seed's address or at any address in `--join`.
Waiting for a member to confirm the cluster would not do: after a power failure, none may be running yet.

**Cost.** None.

**Tests.** `MembershipTest#memberRestartsAfterItsSeedHasFoundedAnotherCluster`, and the case `addresses.reused_seed`.
