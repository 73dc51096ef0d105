# kafkajs loses records in a rolling upgrade from 0.3 (open)

**Cause.** Until `upgrade finish`, kafkajs sees the real leaders, and splits a call between them. A stop ends one of those requests with a disconnection, and
[the retry skips each node that has answered](../0.2/kafkajs-loses-records-in-moves.md). An idempotent producer also takes back the sequences of that request, although the
stopping node has stored it. Its next batch then reuses them, which this release refuses.

## Measurements

Three nodes restart in turn under 24 idempotent and 24 other producers, whose calls have four partitions. Half of them refresh their metadata every 200 ms.
The counts are those of the idempotent ones, from single model-made runs on a busy machine. The others lost nothing, and had 6 to 48 duplicates in the first three rows.

| Restarts | Lost | Stored twice | Producers that failed permanently |
| --- | --- | --- | --- |
| From 0.3 to 0.3, with no node of 0.4 | 22 | 24 | 12 |
| From 0.4 to 0.4, at format version 3 | 0 | 0 | 2 |
| From 0.3 to 0.4, directly after `node maintenance start --wait` | 0 | 0 | 7 |
| The same, after waiting for longer than `metadataMaxAge` (three runs) | 0 | 0 | 0 |

Every producer that failed had the default `metadataMaxAge` of 5 minutes, and so still sent requests to the stopping node.

## Why no node of 0.4 can fix it

The first restart of an upgrade stops a node of 0.3 in a cluster of such nodes, so the loss is complete before any code of 0.4 runs. The first row shows it.

| Option | Why not |
| --- | --- |
| Upgraded nodes name a single leader at once | It does nothing for the first restart. A consumer sends the same Metadata request, and a leader on 0.3 serves no forwarded read |
| The command of 0.4 waits until the node gets no Produce request | An idle producer with an old route sends none, and can send one during the stop |
| A patch release of 0.3 | Its installation needs the same restart |
| **The operator waits for the client's refresh** | A node in maintenance leads nothing, and kafkajs refreshes expired metadata before it divides a call. So no call uses the node afterwards. This is now a step of the upgrade |

A failure of a node before `upgrade finish` can still lose records.

**Kafka** shows real leaders too, so by the client's source (`sendMessages.js` of 2.2.4) each change of a leader can lose records there. That was not run.

**Tests.** `migration_faults.kafkajs_in_rolling_upgrade` is expected to fail. It passes if no request crosses any of its three stops. `kafkajs_in_documented_upgrade` holds.
