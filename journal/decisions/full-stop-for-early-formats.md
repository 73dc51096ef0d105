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
node has no admin port, so only its log names the cause. A lost node that returns with 0.1 or 0.2 is ignored, and no
longer gets the deletion that stopped its leaders.

**Wrong guess.** Two simulated tests of an outdated node did not port to version 3, because simulated nodes always report
the current release. One case with real processes replaces them.
