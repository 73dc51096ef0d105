# Bounding the memory of client connections

## Problem
Thousands of clients share a node. One that stops reading, or stops in the middle of a request, must
neither exhaust the memory nor stop the others.

## Options, rejected by reasoning and not built
- **One budget that pauses every socket.** A few clients that never read would stop all appends.
- **Reserving a frame when its length arrives.** Four bytes from a few connections take everything.
- **Charging bytes as they arrive.** Half-received frames can fill the budget and none can finish.
- **Reserving a Fetch's `max_bytes`.** Clients ask for 50 MB and mostly wait for one record.
- **A server-wide cache of fetch sessions with eviction,** as in Kafka. The protocol lets a server
  forget a session at any time, so tying it to its connection needs no eviction and no locks.

## Choice
There are three budgets per event loop: pending appends, incomplete requests and unwritten
responses. Only the first, which empties in bounded time, pauses everyone. A frame reserves its full
size once 16 KiB of it has arrived. When one of the other two is exhausted, the connections that
have held it for 2 s are closed. A Fetch may return four times the previous response, at least
128 KiB, and reserves only the part above that.

The bound is not tight. Each connection can also hold 80 KiB of input and 16 KiB of fetched records, so the
default `--max-connections` follows the heap. Both thresholds were 32 KiB at first, with which 5,000
connections of one address did not fit a 1 GiB heap. These sizes are computed, not measured. Clients that keep
stalling after 16 KiB can delay large requests, but not small ones.

## What the tests found
Sockets stay half-open so that the last requests of an `acks=0` producer are stored. That also kept
a consumer's socket and reader for up to 30 s after it had disconnected in a long poll. The end of
the input now closes a connection at once if it is in a long poll.

The first design let fetches that were admitted together each return one batch of up to 1 MiB, and called that
a loose bound. It was no bound: in `ClientLimitsIT`, 250 clients that fetched one 1 MB batch and did not read
ended a node with a 128 MiB heap with `OutOfMemoryError`. Reserving 1 MiB per poll was rejected, because
thousands of polls wait at the tail and one append can wake them all. `FetchResultGate` checks after the read
instead, once on the node thread and once on the event loop, and drops the records of a result that does not
fit. The client gets the bounds and fetches again, and that fetch waits for the budget. The cost is a wasted read.

One client could also take every connection, and clients could take every file descriptor. The defaults now
leave a quarter of the connections to other addresses and a quarter of the descriptors to storage and peers.

Disk reads had a limit of 8,192 at a time and none on their size, so their results could pile up behind a delayed
node thread. That was found by reading the code, not by a failure. They are now also limited to an eighth of the heap.
