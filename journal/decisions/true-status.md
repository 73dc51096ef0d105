# Reports that were wrong or revealed too much

## Requested durability

CreateTopics accepted any replication factor. It now compares it with the lowest voter count of the data groups, and
`min.insync.replicas` with a majority of that. The value of `init` would have been simpler, but is false while a recovered
group has one voter. A lower request is accepted, because the topic gets more than it asked for.

## Progress of operations

"100% from the start" was reported for a node that had held the group before, so leftover segments were the first guess.
On real processes with 147 MB, bc162b8 and the current code both start at 0 bytes and follow the receiver's disk. That holds
for a node that returned after its automatic replacement and for the target of a cancelled one, because both delete their old
segments first. A node that `node replace` has emptied is retired, and is refused as a target. The cause that did reproduce is a race: a catch-up first downloads
the list of segments, a report gave the few remaining bytes of that list, and the controller kept the maximum. Reused
segments also counted as copied before they were verified, by reading; they no longer do.

A move counted durable bytes, which advance every 64 MiB. Syncing more often would delay appends, and a second counter
would change a message. A voter now reports the bytes that it has not stored, and at least 1 until all are durable.

## `init`

Exactly one response said "founded". The command abandons a request when a busy node misses a liveness probe, and the node
gives up if leaders take 20 s; in both cases the retry was told "already initialized". Pausing the founding node for 8 s
reproduces the first on bc162b8, and the current code then prints "Initialized".
Remembering the request in memory would fail on another node, so its ID is in the founding record.

## Unknown users

An unknown user now gets a SCRAM challenge with a decoy salt, which must be unpredictable and equal on all nodes for good.

| Key of the decoy | Flaw |
| --- | --- |
| Random per process, or the TLS key | Two nodes give different salts only for unknown users |
| The cluster ID | It is in logs and in Metadata |
| A new secret in the catalog | Needs format version 2 and a command |
| **The directory IDs of the founding catalog voters** | From a generator with a secure 64-bit seed that is not cryptographic, so it protects only against clients without credentials |

The cluster never sees a password, so only the command can check its length.

| Fault | Test | Before |
| --- | --- | --- |
| Replication factor 3 on one copy | `StatusIT#refusesAndReportsMissingReplication` | Created |
| Down in maintenance | `MaintenanceScenarioTest#reportsNodeThatIsDownInMaintenance` | Only `maintenance` |
| Zones a, a, b | `MaintenanceScenarioTest#reportsOnlyGroupWithMajorityInOneOfSeveralZones` | No problem |
| Progress of a replacement | `ProgressScenarioTest#replacementDoesNotCountSegmentListAsRemainingCopy` | 207,453 bytes, with 0 stored |
| Progress of a move | `ProgressScenarioTest#moveCountsBytesBeforeTheyAreSynced` | 0 bytes, with 4,525 stored |
| Retried `init` | `InitTest#retryOfFoundingRequestIsRecognizedByEveryNode`, `InitIT` | `"already_initialized": true` |
| Invalid topic name | `TopicAdminTest#producerFailsAtOnceOnInvalidTopicName` | A timeout after `max.block.ms` |
| Authorized operations | `TopicAdminTest#reportsAuthorizedOperationsOnlyOnRequest` | null |
| Deletion without `topic_id` | `AdminServerTest#deletesTopicWithoutTopicId` | Status 400 |
| Unknown user | `AuthorizationTest#scramChallengeDoesNotRevealWhetherUserExists` | Refused at the first message |
| The password `a` | `CommandErrorsIT#refusesShortPassword` | No usage error |
| `read --json` | `CommandContractIT#readsEveryFieldAndByteAsJson` | U+FFFD for 0xff, `""` for null, no key or headers |
