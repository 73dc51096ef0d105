# The independent check

A model that wrote none of the product made this check. It did not read the modules `bench` and `client`.

**Problem.** `flotilla verify`, its client and the server have the same origin, so one misunderstanding can be in all
three. And no page listed what the product promises.

**Promises.** P1 to P5 and the statements of the README and `docs/` became the 21 checks of `system-tests/audit/checker.py`.
[docs/guarantees.md](../../docs/guarantees.md) lists them with their conditions.

## Design

- A record is identified by a hash of its random value, so the checker needs no record format.
- All recorders use one machine's monotonic clock, so real-time order is compared across processes and languages.
- Stock clients leave a former leader quickly and hide error codes. One more client therefore sends single requests to
  random nodes on new connections. They wait in the sockets of a stopped leader, which reads them before it learns of
  its successor.
- Faults come one at a time, each during an operation and with moves always running. Overlapping disk faults would
  leave the failure model, and P5 can be judged from outside only while a partition's owner is known.
- A promise without a single comparison is `UNCHECKED`, which fails the run.

## Does it find defects?

23 self-tests give the checker lost, duplicated, reordered and stale histories. Three defects were also put into
temporary copies of the product, and the whole audit ran on them with seed 1:

| Defect | Result |
| --- | --- |
| Reads skip ReadIndex | `P3`: 36 stale reads in 138,121. The three printed examples came from the client without routing |
| Repeated sequence numbers are accepted | `idempotence`: 76 duplicates (in the same run) |
| The leader commits alone | `P1`: 3 lost appends at the first `kill -9`; also `P2-order`, `P3`, `P4-owner`, `P4-answer` and `no-crash`. A node stopped on its own invariant, which ended the run before `P5` was checked |

## Runs

One 32-core machine that other work kept at a load average of 30 to 125. Each run had over 400,000 acknowledged
appends where the count was noted, and seed 6 had 700,000 in 300 s.

| Seed | Product at | Faults | Longest append without faults | Result |
| --- | --- | --- | --- | --- |
| 1 | before e146ea0 | 14 | 0.54 s | All held |
| 2 | e146ea0 | 12 | 0.48 s | All held |
| 3 | e146ea0 | 11 | 0.23 s | Finding 1. The same history passes the corrected checker |
| 3 | e5c3c31 | 11 | 0.26 s | All held |
| 4 | c56ce78 | 11 | 0.75 s | All held |
| 5 | 2828606 | 12 | 0.25 s | All held |
| 6 | 23b60e2 | 23 | 1.14 s | All held |
| 7 | 23b60e2 | 11 | 0.52 s | All held |
| 8 | 23b60e2 | 15 | 0.57 s | All held |
| 11 | 73002bb, after the last fix | 18 | 0.23 s | All held, over 406,953 acknowledged appends |

The audit's own cleanup failed after the second run of seed 3 and after seed 4, so those histories were checked
separately.

## Findings

No run lost, duplicated or reordered a record, or gave a stale answer.

1. **An acknowledgment without an offset.** After a majority had been stopped for 4 s, librdkafka reported one record
   as delivered with no offset. It was stored once and in order. My first guess was `DUPLICATE_SEQUENCE_NUMBER`, but
   the delivery times show only four later batches in flight, so the server still knew the offset. librdkafka infers
   the acknowledgment of a timed-out batch from that of a later one (its pull request 2081), which fits; I did not
   capture the responses. The checker was wrong to read this as offset -1. It now requires the record to be stored, and
   applies every order check at its stored offset. `docs/clients.md` describes the behavior. A second, model-made
   review of that change found it as strict as before: an absent record still fails, and no check skips it.
2. **librdkafka's `list_offsets` reported -1001 and no error** for the partitions of a leader that had just been
   killed. That is the client's own marker for "no offset", so the audit treats it as no answer.
3. **A resize over HTTP needs `"retire_nodes": []`.** The docs show the field, but the error for omitting it names
   Java classes and a Jackson feature. The field is now optional.
4. **librdkafka needs up to about 1.1 s after `kill -9` of a leader,** and once took 1.6 s after a SIGTERM, even with
   the recommended settings. The Java producer needed 0.16 to 0.63 s after `kill -9` and at most 0.24 s after SIGTERM
   in the same runs, so the delay is probably the client's. No promise bounds it.

Statements of `docs/cli.md` and `docs/clients.md` that were tried on a small cluster and are true: line endings and the
byte order mark, the record size limit, a second `init`, the refusal to retire a needed node, the refusal of
transactions, `status --check`, and `"stale": true` without a catalog quorum.

## The second check

Another model that wrote none of the product extended the audit. It read product code only to check the sentences of
`docs/guarantees.md` and to learn the file names and intervals that its faults depend on.

**Problem.** The audit passed on bc162b8, which loses acknowledged appends. Its restores happened only while all other
voters were current, and it had no consumer group, age limit, recreated topic or wrong clock. It now has 32 checks, 18
faults and 41 self-tests.

| Promise | Source | Checks |
| --- | --- | --- |
| Commits are durable, and fetches of them linearizable | `consumer-groups.md` | `group-offsets` |
| Delivery is at least once | `consumer-groups.md` | `group-delivery`, `consumers` |
| Generations are stored, and an earlier one cannot commit | `consumer-groups.md` | `generations` |
| A recreated topic starts at 0, without committed offsets, and consumers detect it | `cli.md`, `consumer-groups.md`, `clients.md` | `new-records`, `new-offsets` |
| Timestamps and wall clocks neither cause nor prevent a deletion | `cli.md` | `retention`, `expiry`, `timestamps` |
| Missing segment bytes are copied from a peer | `guarantees.md` | `segment-repair` |
| A restored replica elects no leader that lacks its entries, however often it restarts | `guarantees.md` | `P1` to `P4`, `group-offsets` |

`clock-jumps` and `faults` check the audit itself.

- A committed offset is checked as a register. A commit with an unknown outcome can take effect at any later time.
- libfaketime shifts one process's wall clock through a file. A jump counts only when the node's log shows it.
- Each incarnation of the recreated topic is one record shorter than its predecessor, the case in which Kafka's consumers
  reset too. A longer successor is not tested.

### Runs

The load average was 15 to 48 on 32 cores. The last three runs took 6:18, 5:29 and 5:11 minutes.

| Product | Seed | Faults | Result |
| --- | --- | --- | --- |
| bc162b8 | 1 | A forward jump; an old backup without the state directory | 12 checks fail. `P1`: 139 of 234,362 appends lost, and their offsets acknowledged twice. `group-offsets`: 51. `generations`: 10. `retention`: records deleted after 5 s under a limit of 30 days. `timestamps`: 1,642 of 5,136 |
| bc162b8 | 2 | Deleted segments | `new-records`: the Java consumer received nothing of the second incarnation in 60 s. `retention` and `timestamps` fail without a clock jump. `segment-repair` passes, so this fault does not reproduce that release's outage after missing open segments |
| 0.2, during development | 2 | 18 | Only `segment-repair` fails: mistake 1. 876,741 acknowledged appends |
| 0.2, during development | 1 | 18 | All held, over 720,060 acknowledged appends and 180 incarnations |
| 0.2, during development | 4 | 18 | Only `new-records` fails, for 1 of 149 incarnations: mistake 2. 640,766 acknowledged appends |
| 0.2, during development | 4 | 18 | Only `expiry` fails, by 9 s: mistake 3. The same history passes the corrected checker. 612,042 acknowledged appends |

### Mistakes of the audit

1. It expected a repaired segment under its old file name, but the last number of the name is assigned anew. It now finds
   the file by partition and base offset, and compares the same bytes.
2. A new librdkafka consumer received nothing for 60 s, while the Java consumer read everything. Its `assign()` fell into
   the 31 ms in which a resize moved 52 partitions. librdkafka does not retry the OffsetFetch of an assignment after
   `NOT_COORDINATOR` (its issue 5586). That run did not keep the client's errors, but a move of the coordinator directly before
   `assign()` reproduces the stall. The audit now assigns the offset that it has fetched and recorded, with the same checks
   and timeout. Applications can meet this whenever a coordinator moves.
3. `expiry` allowed 120 s beyond the age limit, and counted the time in which the audit kept the partition's group without a
   quorum and restarted all its replicas. One partition with 52 s of such outages expired 149 s after its first append, and
   the others within 63 s. The 120 s now exclude the intervals above 10 s in which the partition answered no query.
   A second model rejected that, because a hang of the product would extend its own deadline. Only the overlap of such an
   interval with an injected fault is excluded now. It approved the other two corrections.
4. On an overloaded machine, five serial node starts made the audit withhold a group's majority for 91 s. Two timeouts of 60 s
   expired meanwhile (`recovery` and `new-records`), although the group had a leader 0.8 s after the last start. The timeouts of
   other threads now pause while a restore withholds the majority, for all groups. Two models found this cause separately, and a
   third read the change.

**Not covered:** fsync, power loss and reboots, network partitions (and so a coordinator with an old topology), full
disks, recoveries, size limits of retention, a joint configuration without a majority, and the limits table of
`docs/clients.md`.

On 2f68dc7, `system-tests/audit/run --seed 2 --duration 0 --clock-jump-duration 620` held each wrong clock through the search for unused
groups. All 32 checks held, over 3,811,851 acknowledged appends, and again with `--seed 3` on be4af24, over 3,699,304.
On d5531ce, `system-tests/audit/run --seed 1 --duration 0` passed with 805,870.
