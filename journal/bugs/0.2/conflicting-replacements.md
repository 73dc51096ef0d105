# Replacements blocked each other

Found by a model-made test of membership changes on a974465.

| Symptom | Cause | Fix | Case in `operations` |
| --- | --- | --- | --- |
| A voter that died during `node replace` was never replaced | The learner occupied the only free host, and its promotion needed the dead voter | That learner succeeds the dead voter | `voter_dies_during_replacement` |
| `node replace` waited behind a paused operation, without a reason | A group replaced one working voter at a time, and the paused learner counted | It does not count, and is abandoned if it is to succeed the same voter | `replacement_behind_paused_operation` |
| `node replace 3 --with 4` was refused once the repair had chosen node 4 | The voter's own successor counted as another member on that host | A plan adopts the running replacement | `replacement_during_repair` |

Abandoning the learner in the first case would discard its copy. The controller instead names the dead voter in the promotion. That needs
no new command, because a replacement ends when its incoming member is a recorded voter, and the configuration index lets only one promotion win.

## Cost

The operation of the first case then waits for another node, or for the dead one to return, and says so. A paused operation can lose a copy.

`OperationConflictTest` has a test for each row.
