# Handshakes on their own event loops

**Problem.** Accepts, TLS and SCRAM ran on the client event loops. A connection cost 0.57 ms there, so the 3,000 clients of a new
leader were 1.7 s of work in front of its appends, and one address that reconnected in a loop delayed every other client.

**Options.**

1. *Delegated tasks of the TLS engine.* One argument of `SslHandler`. The tasks, which include the key exchange, are 39% of a connection's profile.
   The accept, the engine's creation, SCRAM and five round trips of system calls would stay on the loop.
2. *Move the socket after TLS.* A prototype left 173 to 224 µs per connection on the serving loop: ApiVersions, three SASL requests and their system calls.
3. *Move the socket after authentication.* The handshake loops run the ordinary `Connection` and handlers, so no second parser exists. The serving
   loop creates a new `Connection`, which takes the unread bytes, the client's profile and its credentials, and checks those against the current policy.

**Choice: 3** for clients. A serving loop never sees an unauthenticated socket. A client with a certificate can still begin SASL, so it moves at
its first other request. Peers use option 1: they connect rarely, and their slow part is the chain validation in Java.

`HandshakeQueue` reads the first bytes of a socket, and starts one handshake per poll, in round-robin order of the addresses. A loop therefore
finishes the connections that it has begun before it begins more, and a client that has given up costs no key exchange. A silent socket has no TLS engine.

**What moving a Netty channel needs.**

- No timer may stay on the old loop. The expiry timer of a certificate follows the registration.
- A close from another thread is queued on the old loop, and would run the TLS handler on two threads. Only an eviction does that, so an evicted channel does not move.
- A channel that closes while it is deregistered gets no `channelInactive`, so `Connection` frees its state in `handlerRemoved`.

**A wrong guess.** The first test half-closed its socket and expected responses. The engine writes nothing after it has read `close_notify`, so
the test now checks an append with `acks=0` instead.

**Cost and limits.** Up to 8 more threads, and one hand-off per connection. A client that sends one byte and its `ClientHello` only later passes the queue for free.
Clients behind one address share one turn.

## Priority

A leader on 2 CPUs of a busy machine served 5,000 appends/s while ten `openssl s_time -new` loops connected to it. One run changed the priority of its two
handshake loops every 3 s. Each cell has the three windows.

| Handshake loops | p50 of appends, ms | p99, ms | Their CPU, cores |
| --- | --- | --- | --- |
| No handshakes | 1.3, 1.3, 1.3 | 4.5, 4.6, 6.3 | 0 |
| Normal priority | 3.4, 2.9, 3.5 | 10, 7.9, 51 | 0.82, 0.89, 0.88 |
| **Nice 5** | 2.3, 1.8, 1.8 | 9.9, 6.7, 8.1 | 0.62, 0.77, 0.69 |
| Nice 19 | 2.8, 1.5, 1.5 | 56, 5.5, 7.2 | 0.55, 0.74, 0.71 |
| `SCHED_IDLE` | 1.6, 1.6, 1.6 | 6.1, 67, 44 | 0.42, 0.54, 0.52 |

Nice 5 has most of the gain. The lower priorities would admit no client on a saturated node, and a starved Java thread delays every safepoint, which can be
the cause of their outliers; the machine's noise can be too. Because of the priority there is one loop per processor, so a new leader uses all idle cores.

## What a connection costs

The shares of a handshake loop's profile, with TLS 1.3 and SCRAM on a cold JVM: BoringSSL 34% (about half of it ML-KEM, and most of the rest X25519), the kernel 18%,
compiled and interpreted Java 36%. SCRAM is 13% in all. No other part exceeds 4%.

- Netty deflated the certificate in each handshake, which is now off.
- A client without a certificate caused two exceptions with stack traces, 3% of the profile, which are gone.
- A later profile has BoringSSL at 36%, the kernel at 18% and SCRAM at 12%, of which the decoy is 3% and the regular expressions 2%. With the 0.44 ms of a handshake in memory and the kernel's 0.13 ms,
  the limit is about 0.57 ms of today's 0.7. On virtual machines at 200 connections/s one costs 1.3 to 1.6 ms, probably because each of its round trips wakes an idle processor. Stock clients fix the number of those.
- X25519 without ML-KEM would save about a sixth, and give up the post-quantum key exchange with the clients that offer it. Not done.
- Session tickets that all nodes accept would not help a new leader: clients keep their sessions by host and port.

## After a leader's failure

Measured only on a busy machine, where a cold connection took 0.75 to 1.3 ms of a handshake loop. With 50 TLS clients, the first handshakes began 160 to 180 ms after `kill -9`,
and the longest stall was 350 and 440 ms. With a silent leader they began after 410 to 460 ms. So detection and election are within the goals of 500 ms and 1.5 s, and their timeouts are unchanged.

With 3,000 clients the rest is cryptography: the three loops of a node with three processors were busy until 2.2 s after the failure. At the 0.46 ms of a warm server on a quiet machine,
3,000 connections are 1.4 s of CPU. A stall of 500 ms therefore needs about five idle cores on the new leader, and more on a load generator that stands for all clients.
`scripts/failover --secure --clients 3000 --rate 10000 --partitions 200 --warmup-seconds 12 --node-heap-mb 1024`, with 12 nodes on 16 CPUs of a busy machine, stalled for 43 ms in the stop, 844 ms in the kill and 1,252 ms with the silent leader (one verified run).
Not built: sending the clients to all surviving nodes, which would forward their appends and share the handshakes.
