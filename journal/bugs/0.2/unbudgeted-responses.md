# Unread responses took all direct memory

**Found by** a model-made test of the guards. 1,000 connections asked for the Metadata of 20,000 partitions and did not
read it. The event loops logged `OutOfMemoryError`, and other clients lost their connections.

**Cause.** Every response was charged, but only Fetch waited for the budget.

**Fix.** Any response above 16 KiB, other than those of Produce and Fetch, waits for a node-wide budget before it is
encoded. While one waits, a connection that has taken 2 s to read such a response is closed.

Waiting for the budget of Fetch, in arrival order, was rejected by arithmetic: 1,000 stalled clients, 20 at a time for
2 s, would stop all readers for 100 s. So the budget is separate, and `SharedBudget` grants alternately to the oldest and
the newest waiter.

**Cost.** Clients that do not read delay other large responses by a few seconds.

**Tests.** `RequestMemoryTest.unreadMetadataDelaysOnlyOtherLargeResponses`; the case `memory_limits.unread_metadata`.
