# Topic settings and deletions by offset

## Problem

Distributed Connect, MirrorMaker 2 and stateful Streams exited at start-up, on `cleanup.policy=compact` and `segment.bytes`. Streams
never purged its repartition topics, because DeleteRecords was missing. A topic had only two retention limits.

## Settings

| Option | Result |
| --- | --- |
| Accept every name, and store it | A misspelled `retention.ms` would be ignored silently, and `LogAppendTime` would be a wrong answer |
| One typed component per setting | 33 components in three formats, and no way to report which values were given. MirrorMaker 2 copies only those |
| **A map of the given values, checked against one table (`TopicSetting`)** | Chosen. The append path tests one empty map for a topic without settings |

A setting is enforced, or it has no effect that an application can observe, or its value is refused. The refused values are
`LogAppendTime`, a `max.message.bytes` above the server's limit, formats before 0.11 and tiered storage. `compression.type` is in the second class: an
application gets the same records with any codec, and a recompression would cost the append path.

`segment.bytes` and `segment.ms` are checked by the leader every 5 s, and not in the state machine. Segments must roll by a rule that depends only on
the group's log, and the settings are in the catalog's. The existing command that closes a segment for retention does it.

## DeleteRecords

| Option | Result |
| --- | --- |
| Round the offset down to a segment | The answer would be below the requested offset, and Streams' purge would never pass an open segment |
| **Any start offset, also inside a batch** | Chosen. Lookups by timestamp, the ends of epochs and imports had assumed a start at a segment's base |

Closing the segment at each deletion frees the disk soonest, but a Streams producer that retries after an election would find its
original purged, and time out. So retries are compared with deleted batches while they are stored, and such a segment is closed within 2 minutes.

A deletion first confirms the cleanup policy with the catalog, so it is unavailable while the catalog has no quorum, like retention.

## Automatic creation

Off by default: a misspelled name takes records that nobody reads, and any running client revives a deleted topic. It needs the permission `manage`.

## Transactions

The Java client drops the message of `TRANSACTIONAL_ID_AUTHORIZATION_FAILED`, and prints that of any code that it does not expect. librdkafka prints the
message, but retries every code except the two authorization errors. So the Java client gets `UNSUPPORTED_VERSION`, and the others keep the former code.

## A group that was not empty

librdkafka's test 0081 closes static members with a session timeout of 5 s, waits 6 s, and got `NON_EMPTY_GROUP`. A case with those values passed. The test's
helper overwrites the timeout with 6 s, so the request came a few milliseconds after the expiry, and sessions were checked every 100 ms. A request that depends on the members now checks them first.
