# Topic commands failed at a node of 0.3

The CLI sent `"settings": {}` with each creation and alteration of a topic, and a node of 0.3 rejects unknown fields. The CLI now omits empty settings (`AdminCallTest`).

`group recover` still fails at such a node. Omitting `lost_nodes` would skip the check that the lost nodes are off, so it stays a known issue.
