# The admin API ignored parameters, and took changes from web pages

Found by a model-made test of the guards, and by a model-made reading of the code.

| Request | Effect | Now |
| --- | --- | --- |
| `POST /v1/operations?dry_run=true` | The query was ignored, and the operation started | A query is refused |
| A body for pause, resume or cancel | It was ignored, `dry_run` included | Only `{}` is accepted |
| `"topic_id": ""`, `"plan_id": ""`, `"value": ""` | Jackson made it null, which removed the guard or restored the default | Refused |
| `"role": 2` | Jackson took it for the index of `operator` | Refused |
| A POST with `Origin` on a port without TLS | It ran, so any page in an operator's browser could delete a topic | Refused, as with TLS |

The check of `Origin` was in the handler that only a port with TLS has.

The key of SCRAM's decoy salts consists of directory IDs, which came from a generator that clients could observe and predict. Nodes now draw
all values from `SecureRandom`. An existing cluster keeps its key, because a change of the decoys would itself tell unknown users from real ones.

Tests: `AdminServerTest.rejectsInvalidRequest` and `refusesChangeFromWebPageWithoutTls`. The fixes have no cost.

## Open: the key of an existing cluster

`decoy_salts.cluster_of_previous_release` is an expected failure. Release 0.2 creates a cluster of one node, and the upgrade is finished. A user
without a role reads the cluster ID from Metadata, inverts the generator, and finds the key among 2,000 candidates. With a cluster that this
release creates, the case holds. With three founding voters the client needs an output of each one's first process, such as a member ID; that was not run.
The key reveals which user names exist, and no password.

| Not built | Reason |
| --- | --- |
| A new key at `upgrade finish` | Real salts stay and all decoys change. A client without credentials that asks before and afterwards then learns what today takes credentials. The key would also be a new field of the catalog and the topology |
| New salts for the real users at the same time | A verifier depends on its salt, and the cluster has no passwords |
