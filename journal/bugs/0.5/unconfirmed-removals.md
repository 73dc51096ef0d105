# A removal reported success although nodes had not confirmed it

**Found by** a model-made review of release 0.4.

**How it showed.** Beside a node that was down or cut off, DeleteAcls and AlterUserScramCredentials succeeded, and the commands warned and exited with 0. Retired nodes, which serve while they run, were never asked.

**Cause.** `AdminClient.changePolicy` dropped the list of unconfirmed nodes, and `TopologyConfirmation` took its nodes from a topology of any age, without the retired ones.

**Fix.** A removal fetches the current topology, and asks every unretired node and each retired one that answers a ping. If one does not confirm in three attempts of 2 s, the command exits with 1, and Kafka's API answers `REQUEST_TIMED_OUT`.
A DeleteAcls without matches waits for the nodes too, because it can be the repetition of a failed one. `user alter` prints a generated password first, because that is committed.

## Options

| Option | Outcome |
| --- | --- |
| Count a refused connection as confirmed | That node starts with its old copy, and serves by it while it is cut off |
| Require all retired nodes | They stay in the topology, so no removal would ever succeed again. A silent one has no replica, and its users expire after 30 s |
| Ping retired nodes only before asking them | Built first. `tls revoke` of a running retired node then failed at times, because that node was cut off before it could confirm |
| Ask retired nodes without the ping | Each removal would wait 2 s for a machine that is switched off, instead of 0.5 s |
| Another HTTP status | The `flotilla` command of 0.4 treats all but 200 as a failure, and would repeat or misreport a committed change. The response has `unconfirmed_nodes` |

**Cost.** Removals fail beside a node that is down, until it is started or retired, although they take effect on all others. Each takes one more round trip, 0.5 s more beside a silent retired node, and 6 s instead of 2 s beside another silent one.
Three alternating runs of three nodes with TLS on three CPUs of a busy machine: the median of 100 deletions was 34, 30 and 32 ms with 0.4, and 26, 30 and 32 ms now.

**A returning retired node.** One that was retired while it was down returned with a copy that lacked both the retirement and the removal, and forwarded the user's appends for about 0.1 s.
A forwarded append now names the topology whose users admitted its request. The leader refuses it, retriably, if the sender is retired and the users or revocations have changed since (`RetiredSenders`).

| Option | Why not |
| --- | --- |
| Refuse all forwarded requests of retired nodes | It fails the clients that still use them |
| Close connections whenever a view is not recent | It can make kafkajs lose records |
| Send the node's present version with each frame | After a pause, the node can authorize with its old users, and receive the new ones before it sends |
| Refuse with `NOT_LEADER` | The sender repeats such an append without authorizing it again |

It costs 8 bytes per forwarded append, and a retry for the appends that a running retired node has in flight at a change of users. It needs format version 5. A forwarded poll names the sender's present version, because a permission is checked again before the response.

**Tests.** `removed_access.unconfirmed_removals`, `.removal_at_retired_node`, `returning_retired_nodes` and `RetiredSendersTest`.
