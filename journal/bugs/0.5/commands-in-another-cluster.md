# A command continued in another cluster

**Found by** a model-made test of release 0.4, on real processes.

**Symptoms.** When its node restarted, `node replace --wait` continued at a retired node's address, which another cluster had reused, and reported that cluster's operation as its success. `backup --follow` saved that cluster's settings.
And before the recovery of an isolated copy, `node retire --wait` and `restore` at a node of the copy ran in the original.

**Cause.** Commands added every address of the status, and nothing identified the cluster on the admin port. A copy's status without a catalog had the original's addresses.

**Fix.** The health checks name the cluster, by the ID that also tells a copy from its original. A command probes each address before it uses it, and now skips those with another ID than the first. It adds no
retired node. A status without the catalog omits the client addresses of nodes that the copy may not contact.

Sending the ID with each request, for the node to check, was rejected: with another certificate authority, the TLS handshake fails first, and the probe needs none.

**Cost.** The cluster's ID is visible without credentials. Nodes of 0.4 name none, and are trusted as before.

**Tests.** The cases of `reused_admin_addresses` and `isolated_commands`.
