# `backup --follow` waited for every retired node in turn

**Found by** a model-made test of release 0.4.

**How it showed.** After eight of nine nodes were retired and switched off, no backup completed for 57 s.

**Cause.** The client took all addresses that it had ever known in turn, and each dead one cost a connection timeout. The mirror uses the same client.

**Fix.** It stays with the node that has answered last. Only the routes come from each listed node in turn, and from one failed node every 10 s, because a node that is cut off answers with old ones.
A first version took the listed nodes in turn for all requests, and still waited 22 s once, since all eight were retired between two lists.

**Cost.** A node that returns gets such requests only after its turn, or after a request to it as a leader.

**Tests.** `NodeAddressesTest` and `cases/retired_backup_addresses.py`.
