# Extensions waited for nodes that had long been off

**Symptom.** While any node was off, even a retired one after a shrink, each extension took 2 s, or 5 s beside several that were not retired. Those of one connection
[ran in series](../0.2/pipelined-extensions.md), and failed after 30 s in its queue.

**Cause.** The wait lets the view of a node expire that was cut off just before the extension. `TopologyBarrier` could not tell how long a node had been silent.

| Option | Result |
| --- | --- |
| Start the next request of the connection during the wait | Not built. The check that a client is still there needs a connection without a pending response, and each extension would still take 2 s |
| Count a refused connection as a confirmation | Not built. A firewall refuses for a running node too, and a machine that is off refuses nothing |
| Use the catalog's state of the node | Not built. A node that the catalog does not hear can get its view from any other |
| **Each confirmation lists the nodes that have called within 6 s** | Chosen. Only the answer to a call makes a view recent. If no node without the new count is in any list, the wait has already passed |

A process that is younger than 6 s has no such list, so the extension waits as before. So it does until `upgrade finish`. A confirmation now names the topology
that the node serves to others, which can be older than the one it uses: without the wait, a returning node could otherwise get the old one as recent.

**Cost.** One hash table write per incoming call, and 4 bytes per node in the confirmation of a relay.

**Tests.** `ViewRecencyScenarioTest.extensionDoesNotWaitForNodesThatWereCutOffLongBefore` and `extensionWaitsForNodeThatWasCutOffJustBefore`.
The case `concurrent_changes.pipelined_extensions_beside_dead_node` is no longer expected to fail.
