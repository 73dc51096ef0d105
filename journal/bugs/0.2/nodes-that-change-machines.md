# Nodes that change machines, or lose their link before a reboot

Found by a model-made test of the fix for [rolled-back voters](rolled-back-voters.md), on real processes.

| How it showed | Cause | Fix | Test in `DiskEvidenceTest` |
| --- | --- | --- | --- |
| A moved node was started on its former machine again, and 100 of 100 acknowledged appends were lost | That machine's volatile marker still matched the old directories. The only witness had restarted, and was asked once, before it ran | A witness stores the latest start of each node, as evidence against a disk only. A node asks each witness at the first contact | `formerMachineDoesNotVote...` |
| An intact volume returned to a former machine, and its group needed a recovery | A marker of an earlier run counted as a rollback | It counts as absent if the directory's history has that run and its writes | `volumeThatReturns...` |
| A node lost its link, was rebooted, and waited for a dead voter | Its disk listed no contact, so no witness counted | Then every witness counts | `groupWithDeadVoterServesAfterRebootOfNode...` |

**Cost.** One small file write on each witness per start of a node. The third fix widens the case that no protocol can tell apart to a
snapshot that is taken while the node has no contact. The old directories on a former machine still vote if no node that has heard the
moved one answers, and the query races the first election with a witness that was only cut off.

**Later.** This detection caused two outages: [obsolete starts](obsolete-starts.md) and [a restart after an attestation](restart-after-attestation.md).
