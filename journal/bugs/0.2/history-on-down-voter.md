# A recovery gave up history that a stopped voter had

A known limit of release 0.2, reproduced by a model-made test.

## Symptom

Only one voter of a partition's new owner had copied its history when the former owner lost its majority. That voter was stopped during
`group recover`. All 1,000 records became a gap, and the voter deleted its copy after its return.

## Cause

The survey required only the voters that were up. The controller also replaced a silent voter that blocked a move.

## Fix

A step that gives up records waits for every voter of the owner. The command returns and names the group, and `status --problems` names
the node. The operator ends the wait by starting or retiring it. The lost members of a confirmed plan are not awaited. The replacement of such a
voter stops before the promotion, and a voter that has just restarted also reports the history of handoffs that it has yet to apply.

The first attempt held the replacement only while the voter's node was down. It was then promoted in the milliseconds between the node's first report
and its first response to the leader.

## Cost

The recovered group serves nothing during that wait. While any group has no leader, a group with unadopted history tolerates one failure less.
A new leader of the catalog does not know the confirmed plan, so the lost nodes may have to be retired early.

## Tests

`AbsentReplicaScenarioTest.waitsForVoterWithOnlyCopyOfMovedHistory` and `.stopsWaitingForVoterThatIsRetired` failed before the fix. The case is
`recoveries.copy_on_down_voter`.

## A related suspicion

A deletion by a lost catalog can still release a partition's history during a recovery. That loses nothing that should stay: a catalog sends
a deletion only after it has committed the operator's request.
