# Sarama failed records while its metadata node was cut off

**Found by** a run of five client libraries through migrations and faults (`migration_faults`). In one cut of 3 s, 8 of 24 Sarama producers each failed a record with
"topic or partition that does not exist", although they had the manual's `Producer.Retry.Max=100` and the other two nodes served.

**Cause.** A node without contact to its peers answers Metadata with `LEADER_NOT_AVAILABLE` for the whole topic, because its partition count can be outdated. Sarama 1.22
then replaces its cached partitions with none, and asks the same node three more times, 250 ms apart. A record that is waiting for its partition fails after that, and the producer's
retries do not cover this step. The node closed the connection only once it counted as isolated, which takes several seconds longer.

| Option | Assessment |
| --- | --- |
| Close without a response | Sarama would keep its cache, but a client whose only address is this node would never learn the others |
| Omit the topic | Sarama's periodic refresh lists all topics, and drops those that are missing |
| **Close after the response, as for the Java client** | The first retry fails on the closed connection, and Sarama asks another node within the same refresh |

It applies to Metadata version 5, which Sarama sends with a `Version` of 1.0 or later. Below that it sends version 1, as kafka-python does, and is unchanged.
`migration_faults.sarama_beside_cut_off_node` fails without the change.
