# Deleting a topic while its partitions move

## Problem
A partition's records can be in several groups at once: the owner, the holders of history that is not adopted
yet, and a seal on its way to a destination. A deletion must remove all of them, must not block the operation
that moves them, and must not let a later topic of the same name lose an acknowledged append.

## Options, rejected by reasoning and not built
- **Groups drop whatever the topology no longer lists.** A route or a seal can arrive before the topology that
  has its topic, so absence proves nothing, and a deletion cannot be undone.
- **Send the deletion to the source and the destination of an open move.** It races with Activate, needs a fence
  in every group, and adds a state to the handoff, whose outcome the controller could no longer read.
- **Refuse the deletion during an operation.** A resize can take hours.
- **Free the name at once.** A client and a node with old metadata would get an acknowledgment from the old
  partition after the new topic exists, and that record would then be dropped.

## Choice
The catalog removes the topic from the topology and marks its partitions. No move of a marked partition begins,
and an open one runs to its outcome, which takes milliseconds. The owner is then final, and the controller asks it
to commit `DeletePartitions`. That is an expiry of everything, so the existing releases free the holders' copies
and the existing checkpoints delete the files; the handoff itself has no new state. The name is free, and the
request is answered, when every owner has committed. Requests are repeated by topic ID, never by name.

A deleted partition keeps its row in the catalog, its epoch fence in each group and its route on each node, so
its ID is never issued again. These are never reclaimed. A route of a deleted partition never changes, and would
have kept a retired node in Metadata forever, so only the routes of listed topics count for that.

`TopicScenarioTest` deletes a topic in each phase of a move, during a resize, and across power losses. The
simulator's `TopicWorkload` deletes topics during moves under random faults.
