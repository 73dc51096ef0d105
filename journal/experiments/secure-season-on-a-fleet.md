# The secure season at 400,000 appends/s on separate machines

**Question,** written before the run. Does the season from 40 groups to 60 and back, with a lost leader machine and a replacement, finish at 400,000 appends/s
with 5,000 TLS clients, and which phase has the worst p99 beside the network's own?

**Why one machine cannot answer it.** On 32 cores, a learner is promoted in a group at 60,000 appends/s, and `scripts/fleet` runs the whole scenario with TLS at 1,000/s.
The full rate needs about 100 cores for the servers alone, and 200,000 to 300,000 TLS connections, where one process can open 20,000 files.

**Smallest cluster.** 182 servers, for 60 groups and two spare nodes, 50 generators and a driver.
