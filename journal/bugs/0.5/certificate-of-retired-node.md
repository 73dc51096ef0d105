# A retired node's certificate kept control of the cluster

**Found by** a model-made review of release 0.4.

**How it showed.** A retired node that was started again at any later time joined the cluster and passed on any request, unless the operator had run `tls revoke`.

**Cause.** The peer port accepted every unrevoked node certificate, and peers trust each other fully.

## Options

These were compared on paper, and the last one was built.

| Option | Outcome |
| --- | --- |
| Bind the certificate to the sender's host | A retired node needs no other identity: it sends the catalog any request in its own name, or registers a new ID on its own host |
| Restrict the endpoints of retired nodes | Forwarding and the topology's distribution, which they need, are already full access |
| Refuse the certificate at the retirement | Clients whose bootstrap addresses are the retired nodes could no longer connect. The manual updates those addresses afterwards |
| Revoke the serial number that the node reports | Misses earlier certificates, bars nodes that share it, and cannot be undone by `node reinstate` |
| **Refuse the certificates that name a host whose nodes are retired and have stopped** | Needs no list of certificates, like the deletion of a user |

**Fix.** With TLS, `RetiredHostMonitor` on the catalog's leader stores each such host with the time at which that leader first saw it retired. Peers refuse a certificate that names it and is older, unless it also names the host of a node in service.
That exception keeps shared and wildcard certificates working. A host leaves the list when a node is in service there again. Keeping it would bar a shared certificate, and stop the cluster, once each of its hosts had been reused.

The first version also barred lost nodes that were retired after a recovery. Such a majority stops serving only when it reaches the catalog, so it would have acknowledged appends forever. In a cluster that has had a recovery, only nodes that were heard after their retirement count.

**Cost.** `AccessPolicy.retiredAtMsByHost` is new in format version 5. A retired host needs a new certificate or `node reinstate` before it joins again, also after a network fault of 15 s. While the list is not empty, each peer connection compares its names with it once a second.

**What remains.** A retired node that never stops stays trusted, and so does a certificate that is shared with a node in service or whose host is reused, and that of a node which was retired while down in a recovered cluster.

**Tests.** `revocations.certificate_of_stopped_retired_node`, `.new_certificate_of_retired_host`, `.retired_majority_reaches_catalog`.
