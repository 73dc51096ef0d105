# Client event loops: io_uring, poll intervals and the loop count

## Problem
With one record per request, the Kafka layer alone (the floor server) costs about 30 µs of CPU per append. Its profile at
120,000 appends/s over 6,000 connections:

| Part | Share |
| --- | --- |
| `send`, which on loopback includes the client's TCP input and waking the client | 45% |
| The rest of the kernel: `recv`, `epoll_wait`, sleeping | 21% |
| User mode: Netty, parsing, copying, validating, encoding. No method exceeds 4% | 34% |

The cost is spread over cache misses on the state of thousands of sockets. One `recv` and one `send` per request are
the minimum for clients that wait for each answer.

All figures are from `scripts/compare reference:RATE` on 16 of 32 virtual CPUs, while builds kept the others busy.

## io_uring (3ac705b, removed in c62e044)
Netty's transport, with multishot receives into a ring of provided buffers. Floor server, 120,000 appends/s:

| Transport | Server µs per append, three alternating runs |
| --- | --- |
| epoll | 28.8, 27.5, 26.5 |
| io_uring | 30.4, 28.3, 29.4 |

Entering the kernel is about 1% of the profile, and io_uring saves nothing else: the TCP work is the same. A prototype
that was not kept had found the same. epoll stays, and it also works where a container forbids io_uring.

## A poll interval (5c25617, removed in 11ab031)
A loop with over 6,000 events per second slept outside epoll until an interval had passed, so that requests would arrive
in bursts and wake nobody. The setting changed every second within one run. Medians of four seconds, µs per append:

| Interval | Floor, 150,000/s, 3 loops per node: server + `bench` | Flotilla, 70,000/s, 1 loop per node: server + `bench` |
| --- | --- | --- |
| None | 29.7 + 38.9 | 105.2 + 42.1 |
| 200 µs | 35.3 + 33.9 | 103.7 + 37.5 |
| 450 µs | 31.0 + 34.7 | 101.1 + 40.4 |

Wrong guess: I expected to save a quarter. A timed sleep costs about as much as a wake-up by a socket, and an interval
that a latency goal allows collects only two or three requests. The cost mostly moved from the client to the server.

## The loop count
At 150,000 appends/s over six listeners, two loops each cost 25.9 µs per append and three cost 29.7, in different runs.
But with all load on one partition, a single loop was 92% busy at 60,000 appends/s and p50 was 17 ms. The default stays
at half the processors, up to four: a node that leads the hot partitions needs them.

## Leak detection
By default Netty records a stack trace for one buffer in 128, which was 1.3% of the profile. The launcher turns that off.
