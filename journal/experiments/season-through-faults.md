# A secure season through a zone outage, a killed leader, a surge and a flood

Each fault had its own case, but none had met the others. `system-tests/cases/faulty_seasons.py` runs them in one verified season. [The manual](../../docs/performance.md#a-season-through-faults) has the phases of the second run.

| Run | Appends, all acknowledged and verified | Longest stall | Growth, move and shrink, s |
| --- | --- | --- | --- |
| Among other tests, at a load average near 100 on 32 CPUs | 1,523,245 | 6.4 s, in the growth before any fault. The generator itself was 2.9 s late | 70, 25, 57 |
| On 16 CPUs at a high priority | 817,160 | 0.6 s, at the killed leader | 42, 6.3, 7.2 |

The growth includes the zone's 30 s. No node logged a warning in either run, and the product needed no change. The first run would have missed the case's bound of 5 s, but failed earlier at a wrong key in the case itself.

**What it does not show.** The surge of 15,000 appends/s is within the capacity of the second run; `surges.py` covers overload. The flood's client was served only 48 Fetches of history there, because its wide Fetches
pause all its Fetches. Its other requests were 26,540 appends to 100 partitions, 3,522 lists of all topics and 10,028 TLS connections in 18 s. The transfer rate is held at 100 kB/s until the zone has failed, so that the growth is still copying.
