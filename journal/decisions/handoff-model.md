# A model of handoff, adoption and release

## Problem

A move spans three logs (catalog, source, destination), and every message between them can be late or repeated. The
dangerous cases need a rare order: a release from a partition's first visit to a group arriving after its second, or a
promotion between the voters' reports and the `AdoptRange` that relies on them. Random simulation reaches few of these
orders. `testing/models/handoff.pml` enumerates all of them within small bounds. It was written from the code, by a model that
had not written that code.

## What is checked

- At most one group owns the partition.
- Each append gets the offset after the last acknowledged one, so offsets are dense and never reused.
- Each acknowledged, unexpired segment is on all voters of a group that owns or holds it. The voters are those of the
  appended configuration, and of both sets while it is joint.
- `Activate` finds the base that the seal names.
- In every end state no move is open, the catalog names the real owner, the owner has all history locally, no copy or
  base is left, and the voter replacement has finished.

## Results

Spin 6.5.2, one partition, three groups, one core of the 32-core machine. No run found a violation.

| Moves | Replacements | Expiries | States | Time | Run by `testing/models/check` |
| --- | --- | --- | --- | --- | --- |
| 3 | 0 | 1 | 1,075,757 | 15 s on two cores for these two rows and all defects | yes |
| 2 | 1 | 0 | 778,581 | | yes |
| 3 | 1 | 0 | 31,216,253 | 165 s, 7.9 GB | no: too large for CI |

`testing/models/check` also verifies 3 moves with a deletion of the topic (979,997 states). At its end no group owns or holds anything.

A search for cycles (`-DNP -DNOSTUTTER`, `pan -l`) with 2 moves, 1 replacement and 1 expiry found none in 4,209,953
states. So at those bounds every execution ends, and it ends in a valid state.

Each defect removes one rule, and `testing/models/check` requires the named assertion to fail.

| Defect | Moves | Violation |
| --- | --- | --- |
| `Activate` ignores the highest epoch | 2 | two owners |
| A cancellation undoes a seal | 1 | two owners |
| A seal follows a cancellation | 1 | no owner at the end |
| `DeletePartitions` is sent while a move is open | 1 | an owner remains |
| A repeated `Prepare` replaces the base | 1 | the seal names another base |
| A seal omits unadopted history | 2 | a copy is never released |
| `ReleaseRange` does not name the epoch | 3 | segment not on all voters |
| `AdoptRange` does not name the epoch | 3 | segment not on all voters |
| Adoption does not wait for every voter | 1 | segment not on all voters |
| `AdoptRange` ignores a configuration change | 1 | segment not on all voters |
| Promotion while an `AdoptRange` is unapplied | 1 | segment not on all voters |
| Promotion on a readiness report from before an adoption | 1 | segment not on all voters |
| Promotion without a readiness report | 1 | segment not on all voters |

## What the model leaves out

- **Raft.** A committed log is one atomic state, so no replica applies late. Only `AdoptRange` and configurations have a
  stage between append and apply, and one leader change can drop them. Leader epochs and reads are absent.
- **The third voter.** A group has a voter that stays, a voter that leaves and the learner. Further voters behave like
  the first. A replacement is never abandoned.
- **Crashes and disks.** A copy is durable at once, and a replica deletes a segment as soon as its group's state omits
  it. Manifests, recovery and the segment store that replicas on one node share are left to the simulator.
- **Contents.** An ownership writes at most one record. Producer state is a token that identifies the base.
- **`ConfirmActivation`, `ConfirmRelease` and group deletion.** A message stays deliverable forever, which covers every
  repetition but assumes that the sender retries until it is applied.
- **Recovery.** Fences, generations and history versions change a step only after `group recover`. They, and the verification
  of copied bytes, are left to the simulator.
- **Batches.** Commands name many partitions, but treat each independently.

Nothing ties the model to the code: a change to `GroupState`, `AdoptionDriver` or `MembershipHandler` needs the same
change here. They were last compared for release 0.3, when only the deletion was missing.

## What went wrong

- `-DCOLLAPSE` saved no memory worth having, because nearly all state is global.
- Hash compaction (`-DHC4`) looked like a way to run the largest row in 2 GB. It missed 289,995 of the states (0.9%),
  and in the cycle search it reported a cycle that the exact search does not have. All figures above are from exact
  searches.
- Appends, cancellations and new moves are always possible, so they would hide a stuck move from the end state check.
  The environment can therefore stop at any point, after which only the steps that the system owes remain.
