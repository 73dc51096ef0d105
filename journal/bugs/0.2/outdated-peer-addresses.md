# Nodes kept outdated addresses of their peers

Found by model-made tests of address changes on real processes.

| Symptom | Cause | Fix | Case in `addresses` |
| --- | --- | --- | --- |
| No leader after nodes swap IP addresses | A connection to the wrong node stays in use, so its name is never resolved again | Every 5 s, a connection is closed if its name has other addresses | `swapped_node_addresses` |
| No failover while names do not resolve | Each new connection needed a lookup | `HostResolver` keeps the last addresses | `failover_without_names` |
| Peers keep a reverted address | A node at its listed address announces itself only to its successors | Peers probe the listed address 3 s after the last announcement of another one | `reverted_address_change` |

The receiver does not close a connection with frames for another node, because a successor at a dead node's address gets the frames
of both on one connection.

**Cost.** Each peer's name is looked up whenever the JVM's cache of 30 s expires. `HostResolverTest` is the unit test.
