# A request ran after its sender had given it up

Found by model-made tests of topics, guards and clients, on real processes.

## How it showed

- A node was paused with `topic alter --retention 1s`, IncrementalAlterConfigs or DeleteTopics in its socket buffer. The client repeated
  the change elsewhere, reversed it and appended 1,000 records. The node continued, ran the request, and the records were deleted.
- A revoked grant returned in the same way, a refused `node retire` retired its nodes, and a late pause or resume undid the next one.
- No pause is needed: after 8.5 s of packet loss, the kernel of a killed client retransmitted a DeleteTopics or DeleteGroups.

## Cause

Requests were taken for idempotent, which covers a repetition but not a reordering. Nothing tied a request to a sender that still
waited, or to the state that the sender knew. The CLI did not even close the connection of an attempt that it abandoned. A refused
operation was remembered for 10 s by one leader, so a later duplicate, or one at the next leader, started it.

## Fix

[The architecture](../../../docs/development/control-plane.md#an-administrative-request) has the three steps. Their order is the argument: the fence is
issued, then the sender is seen to wait, so its next request is proposed after the fence. The late request is either ahead of that one in
the log, or refused. A deposed leader's proposal is ahead of every entry of its successor, or lost. Duplicates expire with their fence, so the
10 s for which a refusal is kept are now enough.

Every request that is not listed as read-only takes this path, and the check sits where the controller proposes a command. `init`, a
scrub, `upgrade finish`, the catalog's recovery, DeleteGroups and OffsetDelete do not go through the catalog's log. They check the sender
before their first effect.

## Rejected designs

- A version or an ID from the client protects only our own CLI. Stock Kafka clients and plain HTTP callers send neither.
- Comparing a topic's settings with those at the arrival misses the worst case: the reversal restores exactly those settings.
- Looking for the FIN is not enough. After a timeout, Linux retransmits only the oldest segment, so the FIN follows the request by a round
  trip and a delayed acknowledgment. Hence the probe.
- One version for the whole catalog would make unrelated requests refuse each other.
- Refusing every duplicate with an expired fence would overtake the answer to a slow request, such as a survey, in every attempt. The leader
  ignores the duplicates of a running request.

## What remains

A client that gives up without closing its connection, while its request is still in the network, sends the same bytes as one that has
just sent it and waits. No server can tell them apart.

## Cost

- A change takes one more round trip to the catalog's leader, and one to the client, which Linux can delay by 40 ms.
- For 0.5 s after a stall of over 3 s, a node answers changes with a retriable error. So it does if the same subject changes while a request
  waits for over a second, or if the catalog's leader was started or installed a snapshot in that time.
- A Kafka response to such a request must be below 16 MiB, because its first byte is sent before its length is known.
- The admin port uses epoll, for `TCP_INFO`. The fenced endpoints are used from format version 3; no stored format changes.

## Tests

`LateRequestScenarioTest` (ten of its twelve scenarios fail without fences and checks; two guard against needless refusals),
`AdminSenderTest`, `RequestSenderTest`, `LateGroupRequestTest`, `AdminConnectionTest`, `LateRequestWorkload` in random seeds, and the
cases `late_requests.*` on real processes.
