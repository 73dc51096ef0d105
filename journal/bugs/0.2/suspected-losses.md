# Suspected losses that were tried on real processes

Model-made reviews of release 0.2 suspected these. The cases are model-made too, and marked as slow. Most ran once or twice.

| Suspicion | Cases | Release 0.3 | Release 0.2 |
| --- | --- | --- | --- |
| A late request replays a setting or an extension | `abandoned_requests.setting`, `.extension` | Held | Broken |
| It replays a group's recovery | `.group_recovery` | Held | Loses 100 acknowledged records |
| It replays a password, a retention limit or the catalog's recovery | `.password`, `.retention`, `.catalog_recovery` | Held | Not run |
| It replays a maintenance | `.maintenance`, `.maintenance_without_retry` | The second found a [bug](late-maintenance-request.md), which is fixed | The second is broken |
| It replays a cancellation | `.cancellation` | Found a [bug](late-cancellation.md), which is fixed | The operation is cancelled |
| A restarted node lists a deleted topic | `restarted_nodes.deleted_topic` | Held | Held |
| Keys are hashed by its old partition count | `.keys_of_librdkafka`, `.keys_of_kafka_python` | Held | librdkafka misplaces 64 of 100 keys |
| It refuses a new user, password or grant | `.new_password_and_grant` | Held | Broken |
| A learner, a repair or a move copies from a diverged voter | `diverged_voters.learner`, `.repair`, `.move` | Held. Each receiver got that voter's chunks, and refused them by their checksums. Its export had all records | Not run |
| A move's destination serves history from that voter | `.read_during_move` | Held. No record was returned while the intact voters stalled | Not run |
| A reused term of the catalog leaves two topologies | `.catalog`, `rollbacks.lost_retention_with_equal_version` | The second found a [bug](lost-retention-with-equal-version.md), which is fixed | Not run |

`deleted_topic` and `keys_of_kafka_python` leave the node's links intact. A node that cannot reach the catalog [lists its stored topics](../../../docs/clients.md).
The recoveries wait only in a paused node, not between nodes.
