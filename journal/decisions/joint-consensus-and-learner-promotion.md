# Joint consensus and learner promotion

## Problem

Members are replaced weekly under load, and a replacement has about 600 GB to copy. Two things must
not happen: two quorums that do not intersect, and a commit that waits for the new member. Before
writing the `raft` module we went through known failures of other implementations. The sources at
the end are those that we opened; the rules are our conclusions.

## Rules

| Failure | Rule | Code |
| --- | --- | --- |
| Replicas that apply at different speeds use different quorums. | A configuration takes effect when appended, and the next one waits for its commit. | `RaftLog`, `MembershipChanger` |
| An overwritten configuration stays in use. | The configuration is derived from the log, so truncation, restart and snapshot all revert it. | `RaftLog` |
| A new leader leaves a joint configuration that the old majority never committed [1]. | No configuration before a commit in the leader's own term. | `LeaderState` |
| The leader fails between the joint and the final entry, and nobody appends the latter [2]. | Every flush of every leader checks the state. No event triggers it. | `MembershipChanger.advance` |
| A removed leader keeps sending heartbeats and refuses proposals [3]. | A leader refuses to demote itself. One that inherits its own demotion finishes it, transfers leadership, and steps down if that fails. | `LeaderState` |
| The only copy of the final entry is on the voter that it demotes. | That voter campaigns until it knows the entry to be committed. | `RoleMachine.isElectable` |
| An outgoing voter is deleted while others still need it. | The joint change demotes; a later entry removes. | `MembershipChanger` |
| A delayed message or command concerns an earlier member. | Replica IDs are never reused, and each change is a compare-and-set on the configuration index. | `Member` |
| A learner that does not know of its promotion refuses to vote [4, 5]. | Votes and appends are answered without a look at the local configuration. | `RoleMachine` |
| That learner refuses its vote because of an uncommitted entry, and does not campaign either. | It compares a candidate's log only with its [committed entries](#a-learners-uncommitted-entries). | `RoleMachine.findEntryRequiredForVote` |
| A removed or half-connected member deposes leaders. | Pre-vote, and no vote while a leader is heard. A removed candidate is told of its removal. | `RoleMachine` |
| Pre-vote deadlocks on terms, or a leader that cannot receive stays leader. | Rejections carry the term. Check-quorum is always on. | `RoleMachine`, `LeaderState` |
| The leader's disk stalls while its heartbeats continue. | Its own write counts like a follower's. After one second it transfers leadership, but only to a voter that keeps up, so a stall of all disks causes no election. | `LeaderState` |
| Leadership is transferred to a replica that is not ready. | Proposals stop only once the target lags by less than a heartbeat, and for at most 150 ms. | `LeadershipTransfer` |

## When to promote

- **A share of the log.** etcd promotes at 90% of the leader's index [6]. Of 600 GB that leaves
  60 GB. Rejected.
- **A number of entries.** The right number depends on the append rate, which differs by group and
  hour. Rejected.
- **Time (chosen).** A round ends when the learner has fsynced what the log held at the round's
  start. All rounds of the last second must have taken at most 300 ms, and the host must confirm
  that the history is complete. The leader checks this as it appends the joint entry.

One joint change takes {A,B,C} to {A,B,D}, so no configuration has four voters. We first planned to
require that all remaining voters keep up. That makes two failures among five voters unrepairable,
because each blocks the other's replacement. Replacing a failed voter therefore needs only a quorum.

## What we got wrong, or nearly

- **A dead leader's last heartbeat.** A follower that learned of the leader's death and then read a
  heartbeat still in transit waited a whole election timeout. The scenario test failed in all nine
  variants. Such messages are now ignored for two heartbeat intervals.
- **Snapshots from any replica** break an assumption of plain Raft: the snapshot can come from a
  later term than the receiver knows. Acknowledging only its index would let a deposed leader commit
  a different entry there. Acknowledgments carry term and index, and the leader checks both.
- **"No vote for a log behind the highest one heard at start-up"** blocks a healthy majority for
  good if that log had an uncommitted tail and its node then dies. With a matching marker, an answer
  now expires after an election timeout. The committed position in it never expires.
- **Answers from enough voters to intersect every quorum** are not quite enough with five voters:
  the silent one can be a leader that still counts a lost acknowledgment. A replica without a
  matching marker therefore also waits for an election timeout, by which such a leader has stepped
  down. This is the one rule that relies on time, and it applies only to five voters with a
  rolled-back disk and a lost marker.

## A learner's uncommitted entries

Two of about 200,000 seeds of the cluster simulation left a group without a leader after one lost replica. A had the only
copy of a joint configuration from {A,B,C} to {A,B,D}. B was elected, sent one entry only to learner D, and was lost. A
needed D's vote, but D's log was newer. C needed A's vote, but A's log was longer. Raft's liveness rests on the newest log
campaigning, and D's did not.

- **D campaigns and then transfers the leadership.** Rejected without building it. A starting replica asks only voters
  for their terms, so one that has lost its vote for D could vote again in that term.
- **D's refusal makes A truncate its log.** Rejected without building it: it needs a new message, which format version 1
  cannot use, and a truncation that no leader has ordered.
- **D ignores its uncommitted entries (chosen).** A replica that does not campaign requires only the last entry that it knows
  to be committed. It reports the same entry to starting replicas, which would otherwise refuse A for D's sake.

**Safety.** D still votes once per term and quorums are unchanged. It remains to show that the first leader W without some
committed entry e cannot exist. As in Raft's proof, take e to be committed in its own term. Some replica has acknowledged e
and voted for W, and only a non-campaigning D can have done so.

1. If D knows e to be committed, it refuses W as before. A restart can lower the commit index, so D also counts its
   second-last configuration as committed, which it was before the last one was appended. Without that, a demoted voter
   would give up entries that it acknowledged as a voter.
2. Otherwise D is no voter of the configuration K that is in effect at e. Its acknowledgment counted only if the leader had
   appended a joint configuration after e. So K was committed, and e is also on a majority of K's voters.
3. W has K and counts D's vote, so its configuration is later than K. It cannot be past a joint configuration that leaves K,
   because committing that takes a majority of K, and so a log with e. Hence W needs a majority of K's voters. One of them
   has e, and refuses.

A rolled-back voter of K is covered in the same way: it waits for answers that intersect every majority of K.

**Liveness.** Take the newest log among the running replicas that campaign. It has every committed entry, so neither they
nor the others refuse it.

**Tests.** `FaultSimulation.runWithReplicaLoss` sends the entries of each new term and configuration to a random subset,
destroys or rolls back one replica, restarts or reboots others, and requires convergence. It runs about 180 seeds a second on
four threads. Its first version failed 39 of 10,000 seeds without the rule, some with all replicas running.
With the rule, 7 of 15,000 failed, all because a rebooted replica waited for a voter
that had been rolled back to an empty log and so gave no answer. That is the documented reboot timeout, which exceeded the
test's 20 s. With a reboot timeout of 10 s, 20,000 seeds pass.

## Do the tests notice?

We disabled 16 rules one at a time. The scenario tests failed for 15. The exception was that
entries of earlier terms commit only with one of the current term, which now has its own test. The
seeded simulation alone (150 seeds) failed for 7 of the 16, so it does not replace the scenarios.
With all rules on, 1,500 seeds of 30 simulated seconds passed.

## Sources

1. https://github.com/camunda/camunda/pull/61854
2. https://github.com/etcd-io/etcd/issues/12136
3. https://github.com/etcd-io/raft/blob/main/testdata/confchange_v1_remove_leader.txt
4. https://github.com/etcd-io/etcd/pull/10998
5. https://github.com/tikv/raft-rs/issues/57
6. `readyPercentThreshold` in etcd's `server/etcdserver/server.go`
