# The independent check

A model that wrote none of the product made this check. It did not read the modules `bench` and `client`.

**Problem.** `flotilla verify`, its client and the server have the same origin, so one misunderstanding can be in all
three. And no page listed what the product promises.

**Promises.** P1 to P5 and the statements of the README and `docs/` became the 21 checks of `audit/checker.py`.
[docs/guarantees.md](../docs/guarantees.md) lists them with their conditions.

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

**Not covered:** fsync and power loss, network partitions, full disks, retention, a joint configuration without a
majority, the Java consumer, and the limits table of `docs/clients.md`.
