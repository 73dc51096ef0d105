# A deleted user could still change the cluster

**Found by** a model-made test of release 0.4.

**How it showed.** An operator sent the headers of `POST /v1/topics/delete`, was deleted, demoted or revoked, and sent the body 5 s later: the topic was deleted.
A node that was stopped during `user delete` ran that user's requests in all 12 restarts, and a new node those of a revoked certificate. The Kafka port did the same.

**Cause.** Access was decided once, at the headers, by the receiving node's policy of any age. The request then waited for its body and for the catalog, and went there without its principal.

## Options

| Option | Outcome |
| --- | --- |
| Check again when the body is complete | Built, because it gives 401 at once and frees the connection. Alone it misses the wait for the catalog |
| Admit nothing until the view is recent | Ends `status` and recoveries at the last node of a cluster, and a recent view can be 2 s old |
| The leader voids all fences at each removal | Needs no format, but of n concurrent removals only one would succeed per round |
| Send a digest of the user | A concurrent grant to the caller would fail its request |
| **The fenced request carries the credential and the permissions that it has used** | Built. The leader evaluates them before the handler and before each proposal |
| Fetch the catalog's policy after the fence, and check locally | Built for format version 4, and for the commands that bypass the leader. It leaves the time between the check and the proposal |

**Fix.** `Credential` is the only code that maps a password or certificate to a user, on both ports and on the leader. `FencedCaller` sends the `Authorization` with each
attempt. An answer of the leader to a query is withheld if the node's view is not recent, until it is. A Kafka request that waits in `ChannelSender`, for a time that its client controls, ends when its user loses a permission.

**Cost.** `FencedRequest.authorization` is new in format version 5, with about 150 bytes and the names of the request's topics. With TLS, a change before `upgrade finish` takes one more round trip,
and `confirm-disk`, `scrub`, `upgrade finish` and the catalog's recovery wait up to 2 s for a catalog without a quorum. Appends, reads and offset commits still follow the node's own copy.
Three alternating runs of three nodes with TLS on three CPUs of a busy machine: the median of 200 creations of users was 39, 29 and 38 ms with 0.4, and 32, 38 and 33 ms now.

**Tests.** `removed_access.open_requests` and `.node_with_old_policy` (restarted, resumed, and in a pending upgrade) try eight removals on the two ports, beside two users that keep their access.
`.revoked_certificate_at_new_node`, `.revoked_certificate_after_disk_replacement`. `AccessTest` demotes a user between the fence and the request.
