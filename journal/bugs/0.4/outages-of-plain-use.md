# Outages that took only plain use or one fault

All were known issues, found by model-made tests. Each figure is one run on a machine with a load average of 80 to 120 on 32 CPUs.

## kcat stayed without partitions
**Symptom.** On saturated CPUs, kcat twice got no partition after a node's death, and kept none for 2 minutes.

**Cause.** A node without recent contact answers Metadata with `LEADER_NOT_AVAILABLE` for the topic, so that no producer hashes keys by an outdated count. Consumers were exempt
only from Metadata 9 on, and librdkafka 2.0 sends version 4. After such an error it waits for its periodic refresh, 5 minutes later (`rd_kafka_cgrp_join`: "no matching topics").
A node loses contact for 2 s if the catalog's election is slow. With a cut link instead, 0 of 12 kcat members read a record within 30 s. The two original runs have no protocol trace, so that they had this cause is an inference.

**Fix.** A request of librdkafka that disallows topic creation gets the stored count in every version. All 12 members then read. Closing the connection instead was not built: a consumer that knows only that node would learn no other.

**Cost.** Such a consumer can miss an extension until its next refresh, as it does when the extension follows its join. A producer with `allow.auto.create.topics=false` is taken for a consumer, as it already was from librdkafka 2.1 on.

## Committed offsets filled the heap
The 16 partitions of the offsets topic could hold 256 MiB [whatever the heap](../0.2/tenfold-loads.md#committed-offsets-fill-a-small-heap).

| Option | Result |
| --- | --- |
| A limit on the sum of the partitions that a node leads | Not built. An election or a shrink gives one node the partitions of several |
| Half of the heap for all 16 | Not built. That is the former limit on 512 MiB, where reading the offsets had caused an election |
| A third of the heap for all 16, so 1/48 each | Chosen. With 256 MiB, all 8,000 commits were answered, 1,216 groups were stored and read back, and another producer stalled for at most 0.3 s |

The limit restricts only growth, so a node still loads what another has stored. **Cost:** below 768 MiB the limit is lower than it was, and a node with a smaller heap than its predecessor is not protected.

## Lookups by timestamp behind unreachable history
A lookup reserves 2 MiB before it reads. Two requests for the history of a moved partition, whose holders were paused, held the whole budget for 2 s at a time. A share per request or client only raises the number
of requests that this takes. So partitions whose history is not local have a second budget, and local lookups beside them took under 0.1 s. **Cost:** one more hop to the node thread, and up to 1/32 of the heap.

## 1,000 consumers at one address
Their lookups exceed the node's rate, so many time out and reconnect. The answered consumers kept the address at its connection limit, and only 476 [ever got an answer](../0.2/tenfold-loads.md#lookups-by-timestamp).

- Each refused connection now closes one of the same address that has been idle for 5 s. An idle timeout for all connections was not built, because it costs reconnections where there is room. With this alone, all 1,000 had an answer after about 310 s.
- In that run the node had about 600 established sockets while it counted 1,311. A request that waited for the lookups' budget kept its connection, and later ran, after its client had closed it. It now ends with the connection. With both changes, the case took 202 s instead of 331 s.

## Extensions in series
An extension was answered after 2 s, in which a node that has just been cut off stops trusting its view. That wait has no purpose once every node has confirmed the new count, so it ends then.
Retired nodes count, because they can still answer Metadata. 25 concurrent calls of one client succeed, where the later ones had timed out. While a node did not answer, they took 2 s each until [a later fix](extensions-beside-silent-nodes.md).

## Not fixed
**kafka-python whose only address is a cut-off node.** The node must name the other nodes, withhold the partition count, and cause another refresh. By the sources of 2.0.2 and 2.3, no response does all three for a consumer without a group:

| Response | What the client does |
| --- | --- |
| No brokers, as now | Repeats the request, and learns no other node |
| Brokers, and an error for the topic | 2.0.2 discards it if it has one topic. 2.3 drops the topic and needs no refresh for 5 minutes. A running consumer is unassigned, and starts again at `auto_offset_reset`, which can skip records |
| That, and a disconnection | The end of a bootstrap connection requests no refresh (`_conn_state_change`) |
| The stored count, without leaders | Consumers recover. A producer, whose request is the same, hashes keys by a count that can be outdated |

The second response would help a new group member, but a node cannot tell it from a running consumer on a new connection. An outage with a workaround is better than either wrong answer.

**A silent coordinator.** librdkafka sends [nothing to any other node](../0.2/consumers-of-failed-coordinator.md) until its session has ended, so no server can tell it the new coordinator.

**A healthy status with two voters** after a recovery follows from the documented definition of `healthy`, and was left, [at first](wrong-reports-around-recoveries.md). So was the false `node_stalled` on [saturated links](../0.2/saturated-links.md).
