# One start without the data disk

Found by a model-made test of the operator's procedures, on real processes.

**How it showed.** Two of three nodes started once with an unmounted data disk, and then again with their intact disks. Both set
their replicas aside, and only `group recover --accept-data-loss` brought the groups back.

**Cause.** The empty directory replaced the marker, so the real one was "another data directory".

**Fix.** A replaced marker is kept under the ID of its directory. A directory that returns and has reached that marker opens with an
unconfirmed one, as after the loss of the state directory: its replicas catch up before they vote, unless the marker in memory
proves them current. One that is behind it has lost writes, as before.

**Cost.** 8 KiB in the state directory for each former data directory.

**Tests.** `WalLostWritesTest#acceptsReturningDirectoryOnlyIfItHasReachedItsFormerMarker` and
`LostWritesTest#majorityServesAfterOneStartWithoutItsDataDisks`.
