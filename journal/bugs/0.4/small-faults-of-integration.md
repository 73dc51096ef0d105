# Three faults that appeared when this release's changes met

All were found by existing tests, which failed on the merged code.

| Fault | Cause | Fix |
| --- | --- | --- |
| A node that moved twice in quick succession could skip the check of its former address | It compared its address with the topology, which lags a move | The address file decides, and the topology only for format 1, which has no file. `AddressChangeTest` |
| A new leader could not commit its first entry | A follower with an overdue checkpoint dropped all entries, also those that only begin a term | It accepts those, unless its writes are behind |
| `false_results.kafkajs_send_in_kill` timed out, because a node that it had killed repeatedly got no leadership | The growing delay for flapping nodes, which an operator had no way to end | Maintenance resets the delay, and the case uses that between its kills |
