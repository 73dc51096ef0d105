# A resize that could not be planned held all moves

**Found by** a model-made test of release 0.4, on real processes.

**Symptom.** A group lost its quorum while a growth was queued. A move between two other groups waited for the growth without a limit, although it overtakes one that has started.

**Cause.** An operation without a plan counted as blocked only if its predecessor was. The growth had none, and its 60 s until a failure restart during an outage.

**Fix.** While a group is stopped, an operation whose plan was refused counts as blocked. Matching the text of the refusal was rejected; any operation that cannot be planned loses nothing by being overtaken.
This adds overtaking, so it needed [the order behind started operations](shrink-beside-overtaking-move.md) first.

**Cost.** After the group's return, the resize waits for the moves that have started.

**Tests.** `OperationOrderTest.moveOvertakesResizeThatCannotBePlanned` and `queued_operations.move_behind_queued_resize`.
