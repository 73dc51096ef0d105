# Replacing a member, and slow disks, under load

Does a replacement stay invisible when the newcomer's disk is capped and an old voter's disk is slow? All runs are on
separate virtual machines of two cores, whose p99 differs by a factor of two from one cluster to the next.

## A capped newcomer and a slow voter

`system-tests/fault-tests/slow_newcomer.py --rate 1000 --preload-mb 4500`. Each server has 8 GiB, half of it a pre-touched heap, so
4.8 GB of data exceed its cache. Machines with one core and 4 GiB were saturated by this load alone. The newcomer's disk
does 25 MiB/s, and node 2's does 200 operations per second. All runs are verified; p99 is in ms.

| Run | Steady | During the copy | Worst 10 s | Voter after | MB/s |
| --- | --- | --- | --- | --- | --- |
| `promote-lagging-learner.patch`, 1.6 GB | 14 | 101, until the run ended | 103 | 0.7 s | |
| Before the WAL change below | 14 | 16 | 39 | 198 s | 24.8 |
| Final 1: a follower is replaced | 20 | 20 | 28 | 206 s | 23.9 |
| Final 2: the leader is replaced | 12 | 14 | 56 | 198 s | 25.0 |
| Final 3: the leader is replaced | 17 | 16 | 59 | 199 s | 24.9 |

The copy itself is invisible and uses 91% of the capped disk or more. **The worst window misses the goal of 1.25 times
the steady p99**: by a little in run 1, and by far where leadership had to move (see the last section).

The runs found three defects:

- **An outgoing leader resigned when the copy began.** A learner that had not started reported that nothing was missing.
  Retiring two of four nodes thus put all leaders on the other two for the whole copy. On capped links that overloaded
  them: p99 was 22 s, with elections. A learner without an applied entry now counts as copying.
- **`bytes_copied` showed the total from the start,** for the same reason, and never fell again.
- **New WAL files were filled with zeros in one burst.** After the promotion every commit needs the newcomer, and several
  seconds had a p99 of 50 ms. With the zeros written in steps, the one comparable run had none above 28 ms (steady: 20).
  I inferred the cause from the code and did not trace it.

## A newcomer that cannot keep up

With `--rate 2000 --expect-blocked` and a disk of 1 MiB/s, the newcomer was still a learner after 105 s, and
`blocked_reason` ended with: "cannot keep up: it copies 1058920 bytes/s while the group appends 1160183 bytes/s; check
its disk and its link". That run passed and preceded the last changes to the pacer. Three runs on the final code gave the
same reason for 90 s. I then removed their caps too early by mistake, each newcomer was promoted 6 to 7 s later, and the
driver reported a failure, so they do not count as passes.

A newcomer whose fsyncs are slow but take less than 300 ms is promoted. Together with a slow voter it then sets the
latency. A condition relative to the current commit latency would prevent that, and could block a replacement for good.

## One slow disk

`system-tests/fault-tests/slow_disk.py --rate 2000`, 200 operations per second for 60 s, three verified runs. p99 is in ms.

| Run | Before | Slow follower | Before | Slow leader | Longest stall |
| --- | --- | --- | --- | --- | --- |
| 1 | 17.5 | 19.3 | 19.1 | 46.3 | 405 |
| 2 | 21.9 | 22.5 | 22.7 | 43.3 | 315 |
| 3 | 18.2 | 17.8 | 19.7 | 45.3 | 351 |

A slow follower costs at most 10%. A slow leader costs nothing by itself: in an earlier run without the detection of
degraded disks, p99 was 21.9 ms over 40 s, against 25.2 ms before. **The miss is the leadership transfer** that the
detection starts after 3 s. It stalls appends for 300 to 400 ms, and p99 stays about doubled for 15 s. I expected buffers or
checkpoints to be the danger. The likely cause is that a node that has never led has not compiled the append and
read paths yet, and compiles them on two busy cores; I did not confirm that. Warming those paths on followers, or moving
leadership only when commits suffer, are the next things to try.
