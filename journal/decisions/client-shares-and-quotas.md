# Shares and quotas of clients

## Problem
Every budget of a node was first come, first served. `cases/flooding_clients.py` runs one client with 100 connections beside 2,000 appends/s with a tail reader, on heaps of 256 MiB.
Before this change, a Fetch of 20,000 partitions stopped the tail reader for the whole phase, because one such request exceeded the budget and the next was always waiting. Unread Metadata delayed
the Metadata of others by 5.7 s. Pipelined ApiVersions, which no report had tried, delayed a new connection by 8 s: a connection ran all its buffered requests at once, and the task that was meant
to let the loop read its sockets did not, since Netty runs tasks for up to a second before it polls.

## Choices
- **A client is a user, a client ID and an address.** The address alone joins all applications behind a NAT, and the client ID alone all programs with a library's default. A client that varies its ID gets
  more shares, which a quota on its user or address stops.
- **A share is as much as is still free** (the dynamic threshold of shared switch buffers). A fixed half lets two clients take everything, and an equal division needs the number of active clients.
- **The node-wide budgets keep half for the others** instead of limiting the largest holder, because one request can exceed a whole budget and must still run. That raises their bound by half the capacity.
- **Accounts belong to an event loop,** so an append updates plain fields. Only token buckets are shared, and only a client with a quota has one.
- **A sender is stalled if it sends under 64 KiB in 2 s,** not if its request takes 2 s. The former rule kept closing producers behind a slow link.
- **Wide reads are paced, not split.** With only a pause of three times the start's duration, 21 Fetches of 20,000 partitions per second still raised the others' p99 from 9 to 62 ms: each one takes about 30 ms
  in steps that cannot be interrupted, so any share above 1% of the time sets the p99. Splitting the steps would need incremental parsing, polling and encoding. Instead such a read is followed by a pause of up to 3 s,
  unless it has returned many records or the client is alone.
- **Reads of history are spaced by their size.** Unpaced, one client read 4,100 responses per second from memory, and the others' p99 was 64 ms.
- **Quotas are checked before a request and charged after it.** Charging first would keep the debt of requests that time out, and a client that retries would never recover.
- **Quotas are part of the access policy,** which already reaches every node, survives a restart without the catalog, and is in backups.
- **Usage has two windows of 5 s that advance when they are touched,** so no timer visits 50,000 clients.

## Cost
Applications on one machine with the same client ID share one client's limits. A consumer without fetch sessions that reads over about 1,000 partitions of one node is paced, and with over 5,000 it can see new records up to 3 s late.
