# With many long topic names, `topic list` or a new node stopped the catalog's members

**Found by** a model-made test of release 0.4 at its limits: the list of 270,000 names of 249 characters, and a fourth node beside 320,000.

**Cause.** The list and the topology are one message each, which exceeded a frame. [Failing only that call](oversized-frames.md) would still let no node join. `HeapLimits` counted neither names nor settings.

**Fix.**
- `FrameSplitter` sends a request or response above 64 MiB in parts of 2 MiB, one at a time, and at most two such messages in each direction. It is a new endpoint, so it needs no format version; release 0.4 does not answer, and the call fails after 5 s.
  The recipient allocates only for a member's request or for a response that it awaits. This also covers the topology of a catalog recovery, the description of a topic and the lists of segments.
- `HeapLimits` counts 8 bytes of heap for each encoded byte of settings, and of a name beyond its first 32 characters, up to 256 MiB of them. The factor is a count of the copies, not a measurement.
  With heaps of 256 MiB, 70,000 such names are created, the next are refused, and all nodes list them and restart.
- `ActivationSender` counts segments too, so that a batch of moves stays a small entry.

**Options, not built.** Pages for each message: each needs a cursor and a consistent version across its pages, and the next large message would fail again. A limit of 48 MiB for all names: it would refuse 500,000 names
of 60 characters, and not help a cluster that is above it already.

**Cost.** A heap of 256 MiB holds 70,000 topics with the longest names instead of 130,000. Names of up to 32 characters cost nothing more. A cluster above the limit keeps running, but cannot add settings.
Both ends still hold a whole message, and the node thread encodes it.

**A pass that showed nothing.** The case of the new node first passed with 235,000 topics, below the size of a frame, because it ignored a creation that ended with status 503. It now repeats such a request, and requires all 320,000.

**Tests.** `OversizedFrameTest`, `HeapLimitTest.longNamesAndSettingsCountUntilTheirTopicIsDeleted`, and the cases `many_topics.list_of_long_names`, `.new_node_beside_long_names` and `.long_names_beyond_small_heap`.

**After an upgrade.** A model-made test created 75,000 names of 249 characters with 0.4 on heaps of 256 MiB. The first fix then refused `node replace`, which it estimated at 271 MiB. Leaving the text out of the check
would let a plan exhaust a smaller heap. Now a plan or an automatic replacement may exceed a heap by the text's share, but only as far as a running node without a larger heap does. New topics stay refused.
`upgraded_heap_limits` and `HeapLimitTest.replacementMayExceedHeapByNamesAsFarAsRunningNodesDo` show it.
