# Experiments

Measurements, tuning attempts, test campaigns and reviews.

- [The append path](append-path.md)
- [The baseline](baseline.md)
- [Client event loops: io_uring, poll intervals and the loop count](client-event-loops.md)
- [What limits a copy on one shared disk](copy-rate.md)
- [The CPU time of an append, and the alternatives of pacing](cost-of-an-append.md)
- [The cost of the extra hop](cost-of-forwarding.md)
- [Where the CPU time of a paced append goes](cost-per-commit.md)
- [Why one saturated group took fewer appends than in 0.3](saturated-group.md)
- [A second search for CPU time in the paced load](tick-interval.md)
- [Delays of the load generator](delays-of-the-load-generator.md)
- [Garbage collector](garbage-collector.md)
- [Reading history beside appends](history-reads.md)
- [The CPU time of an idle node](idle-cost.md)
- [The independent check](independent-check.md)
- [Warming up the JVM before it leads](jvm-warm-up.md)
- [A restart under 5,000 TLS clients](restart-under-load.md)
- [The cost of the load generator](load-generator-cost.md)
- [Moving hundreds of partitions under load](mass-move.md)
- [What a planned operation costs stock producers](migration-of-stock-producers.md)
- [Why librdkafka stalled for 4 s in a growth](librdkafka-under-slow-commits.md)
- [What `VolatileCommit`, the poll budget and the producer scan cost](cost-of-commit-marker-and-poll-budget.md)
- [The long tail of simulated faults](open-faults.md)
- [The promises of 0.4, checked from outside](promises-of-0.4.md)
- [The full suite before release 0.4](full-suite-of-0.4.md)
- [An operator's trial](operator-trial.md)
- [The figures of 0.1 against their goals](performance-goals.md)
- [Replacing a member, and slow disks, under load](replacement-under-load.md)
- [Retries kept an overloaded leader overloaded](retry-storm.md)
- [Changed tests, and three failures on an overloaded machine](review-of-changed-tests.md)
- [The figures of release 0.4, and those that they replaced](figures-of-the-fourth-release.md)
- [Tests that could hide a bug](review-of-weakened-tests.md)
- [Review of the features](review-of-features.md)
- [Review of the second release](review-of-the-second-release.md)
- [A secure season through a zone outage, a killed leader, a surge and a flood](season-through-faults.md)
- [The secure season at 400,000 appends/s on separate machines](secure-season-on-a-fleet.md)
- [Where the time of the season goes](where-the-time-goes.md)
- [The stalls of the fleet, reproduced on jittery links](stalls-on-jittery-links.md)
- [1,000 real nodes that grow by 100 and lose a tenth](thousand-nodes.md)
- [Surges and floods, before and after the append window and the clients' shares](surges-and-floods.md)
- [The full suite of release 0.5](full-suite-of-0.5.md)
- [Tests of 0.5 after the speed work](testers-after-the-speed-work.md)
- [The last tests of release 0.5](testers-of-release-0.5.md)
- [What a simulated seed costs](cost-of-a-seed.md)
- [Trade-offs of the WAL](wal-trade-offs.md)
- [Where the slow appends of a season wait](where-slow-appends-wait.md)
