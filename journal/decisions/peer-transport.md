# Peer transport

## Problem

Followers should notice a dead leader process at once, a healed partition should recover within
about a second, and bulk copies must not delay heartbeats. None of the choices below was benchmarked
against its alternative.

## Choices

**The node thread owns the sockets.** A separate network thread would add two thread handoffs to
each replication round trip. Netty's event loop runs tasks for up to a second before it polls its
sockets again, so the quantum is set to 1 ms. Netty also logs and ignores exceptions of tasks and
handlers, so every entry into node code is wrapped, and an exception stops the node.

**A connection carries one lane in one direction.** There is then no tie to break when two nodes
connect at the same time. The cost is twice the sockets, and TCP acknowledgments that cannot travel
with responses.

**A lost connection is reopened at once, up to three times.** A refusal proves that no process
listens. One attempt is not enough, because an exiting process can close its connections before its
listening socket, and the attempt is then accepted and reset. Netty has no exception type for a
refusal, so the transport looks for the error number in the message; a test guards this against
upgrades.

**`TCP_USER_TIMEOUT` is 2 s and the connect timeout 1 s.** Without the first, retransmission backoff
keeps a connection silent long after a partition heals. It also ends a connection whose peer has
stopped reading, which frees the queue of a paused node; that case is tested with real sockets. The
recovery time after a real partition follows from the timeouts and was not measured. A link with a
round trip above 1 s cannot connect.

**The bulk lane limits unsent bytes (`TCP_NOTSENT_LOWAT`), not the socket buffer.** A small buffer
would also cap the bytes in flight, and with them the rate between zones. The transfer pacer limits
those.
