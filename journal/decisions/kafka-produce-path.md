# The Produce path

## Problem
Most requests hold one batch of about 570 bytes, and a node gets 70,000 of them a second over
thousands of connections. The cost per request matters, and above all its cost on the node thread,
of which there is only one.

## Choice
- Produce is parsed and answered by hand, from and into Netty's direct buffers. The batch is copied
  once, into the array that the log keeps. The tests decode every response version with Kafka's
  generated classes, encode it again and compare the bytes. The generated classes were not timed as
  an alternative.
- An event loop hands the node thread one task per iteration, and the node thread hands one task
  per loop back. A connection is flushed once per burst.
- Batches are validated on the event loop up to 256 KiB of work per request. A compressed batch does
  not reveal its size, so it is tried there with that limit and repeated on a validation thread if
  it exceeds it. The connection is suspended meanwhile, which keeps its appends in order without a
  reordering buffer, at the price of validating one connection's large batches serially.
- Snappy has its own small stream, which compares a block's declared length with the most that its
  compressed length can produce. Otherwise five bytes could ask for a 2 GB array.

## Measurements
A back end that acknowledges at once, 3,000 loopback connections, Poisson arrivals at 70,000/s, one
500-byte record per request. Thread CPU time over 4 s after 6 s of warm-up, three alternating runs,
on a 32-core machine that other builds shared. The load generator was a throwaway program that did
not check the responses, so these are costs of this layer and no claim about the product.

| Event loops | Requests/s | Event loops, µs per request (user mode) | Node thread, µs per request |
| --- | --- | --- | --- |
| 1 | 58,000 to 60,000, saturated | 16.4 to 17.0 (5.3 to 5.9) | 0.4 |
| 2 | 70,000 | 24.9 to 25.9 (6.9 to 7.3) | 2.3 to 2.9 |
| 4 | 70,000 | 31.1 to 31.4 (8.4 to 9.2) | 6.4 to 7.2 |

- A request allocates 1.1 to 1.2 KB, half of it the batch.
- About 70% of the time is in the kernel, which on loopback includes delivering the response. In
  the profile no Java method exceeded about 2%.
- Wrong guess: that bursts make the handover free. They do only under saturation. Four partly idle
  loops send small bursts, and an otherwise idle node thread then pays for a wake-up each time. A
  busy node thread should sleep less, but that was not measured.
- The default is half the processors, at most four loops: two were 90% busy at this rate, without
  any readers.
- Allowing Netty to use `sun.misc.Unsafe` gave 24.8 µs with two loops in one run: no clear gain.
- A cached Metadata response for 4,000 partitions and 180 brokers took 122 µs (28 µs in user mode)
  at 2,000 requests/s, in one run.

## Reusing the zstd context
In a profile of the `compressed` workload, creating zstd's native context was 28% of the event loops' time. Kafka's
codec class creates one per batch, so `ZstdDecoder` keeps one per thread instead. Validation of one batch of random 1 KiB
records in a loop, three alternating runs on a busy machine:

| Records | Context per batch, µs | Reused context, µs |
| --- | --- | --- |
| 1 | 15.2, 14.6, 17.1 | 1.8, 1.5, 3.9 |
| 100 | 24.1, 21.5, 27.2 | 12.8, 14.1, 16.5 |

The decoder streams, as a consumer does, so that it accepts no frame that a consumer would refuse. The gain of a whole
cluster was not measured.
