# Paced client event loops

**Problem.** In the reference season (2 groups, 10,000 appends/s each, 3,000 TLS clients, three tail readers) an append cost 385 µs of server CPU. Nearly every append was
a commit of its own: about 11 wake-ups and 35 system calls. On the virtual machines that we measure on, a wake-up costs 10 to 20 µs, including the inter-processor interrupt.

**Decision.** Under load from many producers, the client event loops of a node sleep until a common tick instead of waiting for their sockets. Each reads what has arrived,
and the last one passes the requests of all to the node thread. One mechanism batches the appends, paces the tail Fetches, and puts their ReadIndex round into the frame of the entries.
Nothing in `core/` knows of it, so no result depends on the clock.

- **When.** At 2,000 Produce requests per second or more, if most come from connections that have had no Produce request or response for 5 ms. A client that waits for each response sends sooner, and pacing
  would lower its throughput. The decision covers the last 50 ms and expires after 100 ms.
- **Interval.** The fsync latency plus 0.5 ms, at most 2 ms. An unpaced request waits half an fsync for the running one, so the added wait is about 0.25 ms on any disk below 1.5 ms.
- **Tail readers.** A Fetch that follows a response with all available records waits for a tail tick, at least 3 ms after the last one. A reader that is behind, or that permits a wait of under 10 ms, is not deferred.
- **Several loops** release together. Otherwise the first loop's burst starts an fsync, and the second waits for two.

The first barrier awaited every loop that had finished the previous tick. Two saturated loops can finish alternate ticks forever, so a release is now deferred by one tick at most.

The first policy measured the gap between two requests. With a commit of over 5 ms, 64 closed-loop producers then counted as infrequent and were paced: 10,054 appends/s against 11,558 on 0.3,
in one run on a busy machine. The gap now also restarts at each response.

**First measurement,** on an idle 32-core machine with an fsync of 0.8 ms, one verified season with a fixed interval of 1.25 ms: 233 µs per append in the first steady phase and 203 in the last, p50 2.1 ms, p99 3.7 ms.

**Cost in availability.** None is known. A blocked loop delays the others once, by one tick.
