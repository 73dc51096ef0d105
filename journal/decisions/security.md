# Security

## Problem

A payments team needs encryption, authentication, ACLs and an audit log. Three constraints shaped the design: the
catalog must stay off the append path, a node without security must pay nothing, and stock clients must report a
refusal instead of timing out.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| Where users and ACLs live | In the topology, which every node already fetches and persists. A catalog recovery keeps them too | A lookup in the catalog per connection: no client could reconnect during a catalog outage |
| When a grant is in effect | The command returns after every node has confirmed the topology | Returning at the commit: stock clients treat a denial as fatal, so a script that starts a client next would fail at random |
| A node without a topology | Closes the connection, which clients retry elsewhere | Refusing the password, which is fatal |
| Listeners | One Kafka port with an optional client certificate and SCRAM | A port for each mechanism: Metadata would need an address per listener |
| Telling nodes from users | The certificate's organizational unit, under one authority | Two authorities: twice the files to rotate. A list of node names in the catalog: it does not exist before `init` |
| Admin roles | Derived from the HTTP method, before the body is buffered | A table of routes, in which a new route could be forgotten |
| TLS library | BoringSSL through Netty on servers and in the light client; the JDK's for one-shot admin calls | Not compared by measurement |
| Validating new files | A handshake of the node with itself, in memory | Separate checks of the key, chain, validity, usages and host name |

Without TLS no handler is added to any pipeline, and a request costs three null checks. With it, a request costs one
reference comparison of the policy and, for each append, one lookup in the connection's set of allowed topics.
`describe` is not cached: a listing would copy every topic name into every connection.

A client without credentials is answered with authorization errors, and Metadata lists only the node that it has
reached. The Java producer then fails at once with an authorization exception.

## Wrong guesses

- **Kafka's `ScramSaslServer` would serve every client.** The Java client passed, and kcat 1.7.1 with librdkafka 2.0.2
  was refused with a correct password. That version repeats its own nonce in front of the server's. The exchange now
  uses only Kafka's message classes and accepts a nonce that ends with the server's. `SecurityIT` runs kcat.
- **A node of another cluster would fail the chain validation.** It sends no certificate at all, because the server
  lists the issuers that it accepts. That error now has its own explanation. The node also reconnected many times a
  second, which would have crowded other refusals out of the audit log, so repetitions are counted instead.

## The secure season

`scripts/season --secure --rate 2000 --node-heap-mb 768`: 12 to 19 nodes, 256 clients and 4,000 partitions on 16 vCPUs
that other builds kept at a load average of about 60. The latencies therefore say nothing about the cost of TLS.

| Run | Acknowledged | Refused or unknown | Safety violations | Longest append | Longest in `rotate` |
| --- | --- | --- | --- | --- | --- |
| 1 | 306,211 | 0 | 0 | 2,276 ms in `grow`; 145 appends exceeded 2 s, so the script failed | 102 ms |
| 2 | 318,549 | 0 | 0 | 7,315 ms in `grow`; 34,411 appends exceeded 2 s, so the script failed | 3,015 ms, in its first seconds |

Run 2 had a load average of about 75. In both runs the longest appends fell into the handoff to the two new groups,
when all clients open their first connections to JVMs that have just started. These runs do not show whether the
handshakes or the lack of CPU caused that.

The script then gained `--prestart-nodes`, which starts the added JVMs before the load, and the machine's load average
fell to between 30 and 55, so the next figures do not isolate either change. With `--phase-duration 10s`, verification
passed: 169,075 appends acknowledged, none refused or unknown, the longest 883 ms, and 104 ms in `rotate`.
The full-length season passed too: 306,653 acknowledged, none refused or unknown, the longest 829 ms, and 49 ms in `rotate`.
