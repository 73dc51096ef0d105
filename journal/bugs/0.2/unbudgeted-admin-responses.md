# Admin responses had no budget

**Found by** a model-made reading of all handlers. Each of 256 admin connections could ask for the description of a topic
with tens of thousands of partitions, and hold it as objects, as JSON and in its socket buffer.

**Fix.** `AdminResponseLimits` estimates from the node's view the responses that grow with partitions, topics, grants or
nodes. Above 64 KiB, a request first reserves its estimate from a sixteenth of the heap. While one waits, a client that has
taken 5 s to read is disconnected. Changes are never delayed, because they can wait long for the catalog.

**Cost.** Large descriptions are served one after another.

**Test.** `AdminResponseLimitsTest`.
