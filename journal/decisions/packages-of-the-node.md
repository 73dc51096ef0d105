# The packages of the node, and its services

## The problem

`node.replica` had 51 classes with eight jobs. Most of them held `ReplicaHost` and fetched their collaborators from it, while the host created them, so
they formed one cycle. `NodeContext` did the same for the whole module: about 60 classes held it, and no constructor showed what its class used.

## The packages

| Option | Verdict |
| --- | --- |
| Move the files only | The cycle would become one between packages, through public getters. Not built |
| One interface with all of the host's getters | That hides the cycle from ArchUnit, and keeps the service locator. Not built |
| Pass collaborators to constructors, and invert the remaining calls | Chosen |

A list of the calls on the host showed that most classes used only `findReplica`, `listReplicas` and one or two getters. Three interfaces were enough:
`ReplicaTable` (2 methods), `ReplicaRemover` (2 more) and `ReplicaOwner` (6, for `Replica`). The verifiers get a supplier of segments, so they depend on no replica.
A package depends only on earlier ones: `persistence`, `integrity`, `replica`, `checkpoint`, `divergence`, `catchup`, `host`, and then `membership` and `recovery`.

The cost is that methods such as `Replica.setFrozen` and `Replica.close` are public now.

## The services

The logic in `NodeContext` became `DiskSpaceMonitor`, `ClusterInfo`, `SteadyClock` and `NodeSettings`. Two sets of static methods that took the context became the objects
`SegmentReads` and `GroupCommandClient`; otherwise each of their callers would have needed three or four more parameters. A script then computed the services that each constructor needs, directly or
for the objects that it creates, and rewrote the parameters.

Six classes keep the context, and `ArchitectureTest` refuses a seventh. `Node`, `ReplicaHost`, `Replica` and `DataGroup` assemble other components, and `NodeReporter` and `NodeObserver` read nearly all services.
`Replica` and `NodeReporter` would each have about 16 parameters without it. The longest list of the others has 11, and the change added about 800 lines of fields, parameters and imports.

## The check

Seeds 1 to 6 were replayed with the module before and after both changes. All log lines that both runs printed were equal, times included.
A timeout of 100 s on a busy machine ended both runs of seed 1, and the earlier version's run of seed 4 before its last line.

## Repeated code

A search for runs of six equal lines found repeated logic in the queries to a leader during a catch-up, the status exchange of `Discovery`, the creation of connection groups, and the errors of offset updates. Each exists once now.
What remains are parameter lists, copy methods of records, option declarations, and the two methods of `AlterConfigsHandler`. Those fill unrelated classes that Kafka generates, and share their logic in `addChange`.
A version with a common record and a factory of results would be longer, and was not built.
