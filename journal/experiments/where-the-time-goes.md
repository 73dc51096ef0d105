# Where the time of the season goes

**Question,** written before the runs. At 400,000 appends/s with 5,000 TLS clients, what do the machines do in each phase of the season, after a lost leader, a lost zone and a power loss
of all servers, and why are the last ones last? In particular: what causes the growth's stall of 3.6 s, which neither one machine nor a slice of the fleet has shown?

**Why one machine cannot answer it.** The full rate needs about 100 cores for the servers alone, and 200,000 to 300,000 TLS connections. A new leader's four processors, which it shares with the network's tunnel, are the suspected limit.

**Smallest clusters.** A *slice* of 29 servers and 10 generators, in which each leader has the fleet's load and all 5,000 clients, tests the scripts and single changes. The *fleet* of 182 servers and 50 generators runs once before the changes and once after them.
