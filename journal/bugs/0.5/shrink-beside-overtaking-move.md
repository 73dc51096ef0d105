# A shrink dropped the destination of a move, and every leader of the catalog exited

**Found by** a model-made test of release 0.4, on real processes.

**Symptom.** A shrink was queued behind an operation that needed a stopped group. A move to group 3 overtook both, and was paused. The shrink dropped group 3. When the move
was resumed, the catalog's leader exited with `Unknown group: groupId=3`, and so did each successor, also after restarts. Without the pause, the move filled the draining group, and the shrink never ended.

**Causes.** An operation was ordered only against those with lower IDs, so the shrink did not see the move. And any exception on the node thread stops the process, although
every leader computes the same from the same replicated state.

**Fix.**

- Every started operation precedes every pending one, whatever their IDs. The existing rules then apply unchanged.
- A catalog that 0.4 has left in either state cancels the move, or the shrink, with a reason. That is an ordinary `FinishOperation`, which 0.4 applies too.
- `ControllerFailures` confines a `RuntimeException` to its reconciler, request, plan or callback. It is logged once, and is a problem for 30 s. The description of an operation is guarded on its own, so that the operation can be listed and cancelled.
  Errors, which the invariants of Raft and storage throw, still stop the process. The application of a command is never guarded, because replicas would diverge; `BeginMoves` now skips a missing group.

| Option | Why not |
| --- | --- |
| Strict submission order, except for repairs | One stopped group would block all moves again |
| Let only a resize wait for later operations | A rebalance could still take partitions out of a later move. One rule for all types is shorter |
| One guard around the whole pass | A failing operation would stop the repairs of dead voters too |
| A new kind of problem | It needs format version 5, and the error must show before `upgrade finish` |

**Cost.** A resize that a `node replace` has overtaken now waits for it, as it would if it had been submitted later. A step whose asynchronous callback throws is not repeated until the next election.

**Tests.** `OperationOrderTest` has the directed cases, and a property test over random submissions, pauses, cancellations and a stopped group: no unfinished move has a missing or draining destination,
and every operation ends. Its fake groups cannot be recovered, so recoveries are left to the simulator, in which a caught exception fails the run. `queued_operations` has the cases on real processes,
one of them with a catalog that release 0.4 has crashed.
