# A listing of consumer groups missed those that were moving

**Found by** a model-made test of consumer groups, on real processes.

**Symptom.** During moves of `__consumer_offsets`, the Java client's `listGroups()` succeeded with 0 of 16 groups.

**Cause.** A client asks each node once. The destination answered before the activation, and the source after it, or at a retry.

**Fix.** For 2 s after it has lost a partition of that topic, a node asks the new leader for its groups and lists them too (`GroupListing`).
If that fails, or a partition has no route, it answers `COORDINATOR_LOAD_IN_PROGRESS`, and the 2 s begin again.

My first fix answered `NOT_COORDINATOR` for those 2 s. It was never wrong, but the Java client does not repeat such a listing, so every move
failed its callers. It remains for format versions below 3, where the new leader may not answer. Listing the groups as they were before the move
was not built, because it would show deleted ones.

**Cost.** A new peer endpoint. Clients that only concatenate the answers show a group twice for 2 s; they could already do so during a move.

**Limit.** A client whose requests to the two nodes are over 2 s apart can still miss the groups.

**Test.** `CommittedOffsetsTest.formerCoordinatorStillListsItsGroupsForTwoSeconds`, which got an empty success before the fix.

**Case on real processes:** `false_results.list_groups_in_move`.
