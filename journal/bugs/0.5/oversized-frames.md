# A frame above 64 MiB stopped the node that sent it

**Found by** model-made tests of release 0.4 at its limits: a log entry of the cleaner, the list of 270,000 long topic names, and the topology for a new node.
Each ended the sender with `Frame too large`, and then its successor, because the cause was in replicated state.

**Cause.** `PeerTransport.send` treats such a frame as a broken invariant, but nothing before it checked the size.

**Fix.**
- Unless it can be [sent in parts](long-topic-names.md), `Messenger` drops the frame and logs its endpoint and size, at most every 10 s per endpoint. A request fails at once. For a response it sends the first 36 bytes, which
  every release decodes as malformed, so the caller does not wait for its timeout and no format changes.
- `Replica.propose` refuses a command above 63 MiB. In the log, it would block all later entries.
- Release 0.4 can have left such an entry in a WAL. That replica has the longest log, so it would win the election and never commit again. `EntrySizeLimit` discards the
  entry and its successors at the start. No frame can have carried them, so no other node has them, and they are not committed unless the replica was the sole voter, which keeps them.

**Rejected.** Parts for one-way frames too, as [requests and responses have](long-topic-names.md): Raft would repeat such an entry while its parts are under way.

**Cost.** One comparison per frame and proposal, and one pass over the uncommitted entries at a start. Not timed.

**Tests.** `OversizedFrameTest` and `OversizedFrameScenarioTest`.
