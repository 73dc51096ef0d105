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
