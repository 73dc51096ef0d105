# What a caller without credentials could hold

**Found by** a model-made test of the limits and guards. Unfinished bodies of 8 MiB for `/health/live` took all direct memory of a
TLS node, and authenticated appends failed. 256 silent connections disabled the admin port, with its health checks and metrics.

**Cause.** The health paths need no credentials, and their bodies were buffered like any other. The admin port had a connection limit,
but only a timeout between two bytes. Reading the other ports showed the same kind: silent connections counted toward
`--max-connections`, 16 KiB of a request reserved its whole declared size from the budget, and the peer port had no limit at all.

**Fix.**

- `AdminRequestLimits` discards the body of a `GET`, and closes a connection without an admitted request after 20 s. Bodies above
  64 KiB share 16 MiB, beyond which they get status 503.
- A port at its limit closes its oldest unauthenticated connection for a new one, from the address that has the most
  (`UnauthenticatedChannels`). A share per address alone would not help behind a proxy, or against several addresses.
- The peer port has at most 1,024 unfinished handshakes, and a Kafka connection can send 15 KiB before it authenticates.

A connection is safe from eviction for 250 ms on the admin port and 1 s on the others, unless its address has far more than the newcomer's.
Otherwise a burst of real clients would finish no handshake.

**Cost and limit.** A flood from the same address as real clients still competes with their new connections. Authenticated ones are not affected.

**Tests.** `AdminRequestLimitsTest`, `AdminServerTest.silentConnectionsGiveWayToRequests`, and in `AuthorizationTest`
`silentConnectionsGiveWayToUsersAtTheConnectionLimit` and `unauthenticatedClientCannotReserveRequestMemory`. Each fails without its fix.
On real processes: `security.bodies_without_credentials` and `security.silent_admin_connections`.
