# Formats 1 and 2 upgrade after a full stop

Running at format versions 1 and 2 took 72 checks in 44 files, and left fixes of losses inactive until `upgrade finish`.
Without those checks, a node must never serve beside one that runs at such a version.

| Option | Result |
| --- | --- |
| Refuse old directories | Their data would not open |
| Exit if an old node answers, and take silence for a stop | Not built. A node that is cut off would convert itself, and lose its way back |
| Join, but drop old frames until all nodes are new | Not built. Replicas start and write before the join |
| Wait before the storage opens, until all nodes answer a new endpoint in one round | Chosen (`FullStopBarrier`) |

The barrier needs no detection of old releases. It raises the version to 3, so 0.3 can still open the directory.
`UpgradeIT` passes with 0.1, 0.2, and 0.3 at version 2, each with a return to the earlier release.

**Cost.** One absent node holds the whole upgrade until a node is started with `--upgrade-without-nodes`. A waiting
node has no admin port, so only its log names the cause.

**Wrong guess.** Two simulated tests of an outdated node did not port to version 3, because simulated nodes always report
the current release. One case with real processes replaces them.

## A lost majority that returns

At first all frames of a node with 0.1 or 0.2 were dropped. Two lost voters that returned with 0.2 after a recovery then elected a leader, and acknowledged an append that the
recovered group never got. Release 0.3 had stopped them. The older cases could not show it, because they looked for a reused offset, which the gap after a recovery excludes.

The catalog now reads the reports of such nodes, and nothing else. It answers with the deletion of their replicas, which has format version 1. With that,
`pending_upgrades.test_return_of_group_majority_with_release_0_2` holds.

If the nodes include the catalog's former majority, it is a race: their reports arrived first in 4 of 4 runs. But once they have elected a catalog of their own, they report to that,
so the expected failure cuts their link for their first 5 s. Release 0.3 listed
[this loss](../bugs/0.2/recovery-before-upgrade-finish.md) too. It stays: a search for such nodes would also race with their election, and the released code of those nodes waits for nobody.
