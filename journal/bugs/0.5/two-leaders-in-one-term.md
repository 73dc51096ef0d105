# Two leaders of one term stopped their nodes

**Found by** a model-made test of release 0.4, in which [a former only voter led](old-disk-ends-its-own-wait.md) beside the real leader. In 4 of 5 runs a node exited with
`Two leaders in one term`, and took its other groups with it. That rollback now waits, but a wrong `node confirm-disk` still gets there.

**Cause.** The check treated a loss of votes, which disks can cause, as a broken invariant of the program.

**Fix.** A replica that hears a second leader enters the next term, and tells the sender. That deposes both. The replicas whose commits the next leader contradicts stop as diverged, as they did after the restart.

**Rejected.** Stopping the replica that notices it. That can be any follower and both leaders, so the intact majority would be exported too.

**Cost.** One election. The comparison was made before too.

**Tests.** `ElectionTest.secondLeaderOfTermEndsThatTerm` and `earlier_memberships.wrong_confirmation_of_former_only_voter`. The case needs equal terms, which it does not force: its one run on release 0.4 passed.
