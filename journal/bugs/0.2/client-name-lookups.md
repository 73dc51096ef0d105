# Our client blocked on a name lookup, and kept a connection to the wrong node

**Found** by a model-made test of address changes, as two bugs.

| How it showed | Cause |
| --- | --- |
| With an unresolvable name first in `--bootstrap`, `append` took 12 s instead of 2 s | The lookup ran on the event loop, so the request to another node after 200 ms could not start |
| After the nodes had swapped addresses, a running client never appended again | It connected while the JVM still cached the old address, and kept that connection because it answered |

**Fix.** `HostLookup` resolves names on its own threads. Each refresh of the metadata repeats the lookups, at most once a second, and
a connection closes when its address is no longer one of the name's.

Closing a connection whose node refuses an append and names itself as the leader was considered. A leader that has just stepped down
gives the same answer, so every election would have closed connections.

**Cost.** One hand-over between threads per new connection to a name. IP addresses need none.

**Tests.** `HostLookupTest`; the cases `command_with_unresolvable_name` and `swapped_addresses_in_client` of `addresses`.
