# An abandoned DeleteRecords deleted later appends

**Found by** two independent model-made tests of release 0.4, on real processes.

**Symptom.** A client asked a paused node to delete up to the end offset, timed out, left, and repeated the call elsewhere. A producer appended 1,000 records.
When the node resumed, the start offset moved past all of them. The same happened to a recreated topic with an explicit offset, and without any pause when
the message from a forwarding node to the leader took 8 s.

**Causes.** `DeleteRecordsHandler` was the only changing handler without a check of its sender, and a channel stays open after the client's FIN. And the
forwarded message said "the end offset", which the leader resolved on arrival.

**Fix.** The handler reads the bounds of all partitions, refuses offsets above them, checks the sender, and then sends absolute offsets. Whatever is delayed after the
check deletes only records that existed while the client still waited. A leader refuses the -1 of a 0.4 peer as `NOT_LEADER`, which sends that client to the leader itself.

| Option | Why not |
| --- | --- |
| Only check the sender | The delayed peer message remains |
| A deadline in the message | It compares two clocks, and needs a new format |
| Resolve only -1 | An explicit offset above the end is refused at once, but valid when it arrives late |
| One check per partition, after its own read | The probe byte is sent once, so only the first check proves a live client. All reads therefore precede one check |
| A new endpoint for the bounds | A deletion below offset 0 already returns them after a confirmed read, also at a leader on 0.4 |

**The same mistake elsewhere.** A Metadata request at a paused node created a topic again that had been deleted meanwhile. It now checks its sender too.

**Cost.** One more confirmed read and one TCP acknowledgment per request. A request that [a proxy holds](../../decisions/repeated-admin-requests.md#cost-and-limits) still looks like a new one.

**Tests.** `LateRequestTest` classifies every API, and sends each destructive one to a paused node whose client then leaves. The ACL and SCRAM changes need TLS, and are covered only by the
call that they share with quotas. The admin port creates a sender for every request in one place (`AdminSenderTest`). The cases are in `late_deletions`.
