# A repeated or delayed request undoes nothing

A model-made review listed these. The rejected options were compared on paper.

| Problem | Built | Rejected |
| --- | --- | --- |
| A retried HTTP deletion without `topic_id` deletes a successor | It is refused if one of the last 10,000 deleted topics had that name | Requiring the ID breaks callers that never reuse a name |
| `maintenance stop --wait` undoes a later `start` | It polls with a request that changes nothing, and fails when it is superseded | A check of the status before each repetition leaves a race |
| A second `init` with other flags succeeds | It is refused, unless it names the first or the present size | |
| A proxy acknowledges the probe byte for a client that has left | The command line reads the node's clock first, and repeats it in a header. The fence then refuses the request if its subject has changed since | A version per subject needs a new field in every request and response |
| A copy with the original's `--join` joins it | A data directory at a new address needs its state directory, or the file `moved` in a new one | No override would lock out a disk that outlives its machine |

## Cost and limits

Each change takes one more round trip. The fence assumes that a client waits at least 1.5 s. Kafka's admin requests have no field for a time or a version, so
behind a proxy they keep only the probe.

No server can close that for a request by name. In one run, a proxy forwards a request whose client has left. In another, a new client behind the same proxy sends the same bytes
at that moment, and waits. The node receives the same packets in both, and must execute the second. Its timeout field is a duration, which starts on arrival. Refusing every name
that was ever deleted, as the HTTP API does, would make such topics undeletable for the clients that cannot send a topic ID. Kafka was not run for this case.
For clients that repeat a request, [the previous response dates it](../bugs/0.5/admin-requests-behind-a-proxy.md).
