# A recovery reissued producer IDs and operation IDs

Found by a model-made review, and reproduced in the simulator.

| Fault | Cause | Fix |
| --- | --- | --- |
| A group that restarts empty can reissue producer IDs | It began 100 days ahead of its clock, but a lost leader's clock can have been further ahead | It begins above the limit of clock-based IDs, in a range of its generation |
| A recovered catalog gave a new operation the ID of a lost one | The topology has no next operation ID | It skips a million IDs per generation |

Only the survivor applies either change, and publishes it as a snapshot, so no format changes.

**Cost and limits.** Operation IDs have seven digits after a recovery of the catalog. Two empty restarts from one backup of the catalog,
or after generation 32, are separated only by the clock, modulo 99 days.

**Test.** Both tests of `ReissuedIdScenarioTest` failed before the fix.
