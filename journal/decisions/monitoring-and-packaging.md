# Metrics, the status page and the archive

No alternative below was built or timed; each was rejected by reasoning.

## Recording on the append path

The Prometheus client's histogram is built for many writers and reads the clock itself, which the
deterministic modules may not do. The node thread is the only writer, so it increments plain arrays,
and the library only writes the text format. All appends of a log entry share their start and end,
so one clock read and one weighted increment cover the entry. The price is a narrower definition:
the latency starts at the leader's queue, not at the socket. Every batch counts from the arrival of
its entry's first batch, so the figure errs on the high side of that interval.

A scrape asks the node thread for a copy, whose cost is that of one node report. Formatting runs on
the admin thread.

## Latency over time, for the whole cluster

- **In the browser, from each node's `/metrics`:** 180 cross-origin requests, and no history on opening the page.
- **In the node reports, kept by the catalog's leader:** a cost on every report, and the history
  would be lost at a failover, which is when an operator looks.
- **Chosen:** each node keeps 600 one-second histograms (74 kB), and the node that serves the page
  asks the others for the seconds that are new. Nothing is sent while nobody looks. Histograms are
  merged before the quantiles are taken. The same answer carries the partitions in motion, from the
  groups themselves, so that list works without the catalog.

## A resize that a test can look at

A resize of a small cluster ends in seconds, so a browser on a loaded machine could miss it. History
is adopted only when every voter has it. The test therefore stops one of three nodes and shrinks:
the handoff completes on the majority, and the operation stays running until the node returns.

## Start-up caches in an archive

A cache must be made with the archive's own runtime. It remains valid after the directory has moved,
as long as the jars keep their modification times; `packaging/check` proves that with
`-XX:AOTMode=on`. I assumed that a JDK 25 cache holds no machine code. It holds call adapters for
the building CPU and does not check them, so other projects have seen `SIGILL` on a CPU without
AVX-512 (adoptium/adoptium-support, report 1507). The caches are made with `-XX:-AOTAdapterCaching`.
