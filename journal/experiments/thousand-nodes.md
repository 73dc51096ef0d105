# 1,000 real nodes that grow by 100 and lose a tenth

**Question,** written before the run. While 100 nodes join 1,000 and the cluster resizes under load, does the catalog keep its leader, and does any append stall for more than 500 ms?
After a tenth fails at once, does every group serve within 2 s, and does `status` answer within 1 s?

**Why one machine cannot answer it.** The [simulation](../decisions/control-plane-deltas.md#measurements) of 1,000 nodes has no election, but its tasks take no time.
On 32 cores that other work shared (load average 100 to 220), `scripts/fleet drive mass-failure` ran 150 processes that grew to 180 and lost 20, at 1,000 appends/s.
It finished, and its 124,107 acknowledged appends were verified. But the generator's own send delay was 5 s before any operation, and the catalog had elections while idle, so its times say nothing about the product.
1,100 such processes would need about 300 GB of memory.

**Smallest cluster.** As for release 0.1, so that the figures compare: 110 machines with ten nodes each, 8 generators for 117,000 connections, and a driver, all with 4 vCPUs.
