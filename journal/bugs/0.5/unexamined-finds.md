# Small finds in release 0.4 that nobody has examined (open)

**Found by** model-made tests of release 0.4, on real processes. Their causes are unknown unless stated, and no fix was tried.

| Symptom | Runs |
| --- | --- |
| On three idle nodes with four topics of 24 partitions, resizes from 2 groups to 3, 4 and 2 left 6 and 18 partitions of each topic | 2 of 2. With empty topics, one run each on 0.4 and 0.5 was even |
| Beside an unreachable node, the client library reported timeouts after 6.4 and 9.6 s, with an `operationTimeout` of 2 s | 2 |
| Connections that sent Metadata requests and read no response delayed the Metadata of another one by 8 s. All had one address and client ID, and so one share | 1 |

Misleading or missing messages, each seen once:

- `tls issue` overwrites an existing certificate and key without a warning (by reading). `tls init` with a host name above 64 characters fails after it has created the authority.
- `acl grant` and `quota set` store names that no topic or user can have, such as `a,b`.
- An encrypted key, or that of another certificate, gives only the error of the TLS library.
- A password file with a trailing space, or in UTF-16 without a mark, sets another password. `~` in the configuration file is not expanded.
- A denied CreateTopics asks for `manage`, although `create` suffices (by reading).
- A node with a revoked certificate reports all other nodes as down, without the reason.
