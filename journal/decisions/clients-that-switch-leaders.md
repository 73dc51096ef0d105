# Forwarding for a client without sequences that switches by itself

**Problem.** kafka-python 2.0.2 has no idempotence and by default no retries, so the redirect after a move fails its records. Plain forwarding
[reordered them](../bugs/0.2/duplicates-of-forwarded-appends.md): after a periodic refresh, a direct request overtakes one that is still being forwarded.

| Option | Result |
| --- | --- |
| A [single leader](forwarding.md) | Not built. This client sends Metadata to its least loaded node, so the leader would change at a refresh |
| Delay its Metadata response, during which it sends nothing | Not built. No delay is long enough for every forwarded append |
| **A fence at the new leader** | No record failed in a move at default settings |

**Rule.** Only the leader of the previous epoch forwards. The current leader records each client, by address and client ID, that has sent it an append for
the partition, and refuses that client's forwarded appends from then on. A leader two epochs later would not know about a switch to the one in between, so the client is
redirected then. If the table of 16,384 switches overflows, all clients of the evicted partition and epoch count as switched.

**What remains.** Acknowledged records keep their order, and the client still gets an error for records that are not stored:

- at a second change of the leader before its next refresh (`forwarded_order.second_move_fails_no_record`, expected to fail);
- when the previous leader stops or retires;
- for a request in flight at its own switch, or after the switch of a process with the same address and client ID.

By its source, the client leaves a node only after an error, a disconnection or its periodic refresh. A request can cross any disconnection, and then fails too.

**Cost.** One more hop until the next refresh, 5 minutes by default. If the previous leader dies meanwhile, open requests have an unknown outcome.
