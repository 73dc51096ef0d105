# Unused consumer groups: when they expire, and what they cost

## Expiry

**Problem.** A group expired when the coordinator's wall clock was 30 days past the time in its header. One clock that
was ahead at the check, or behind at the commit, deleted fresh offsets.

Comparing the wall clocks of a majority would fix both, but not a time server that misleads all nodes. So the idle time
is a duration on the `AgeClock`. The coordinator stores it in the header once an hour, and its successor continues from
there. Every error makes the duration shorter. At format version 1 it cannot be stored, and starts again at each load.

The first version began to measure at the first periodic search after a load, and an existing test showed the lost
interval. A load now starts a search.

## Memory

**Problem.** An offset counted 128 bytes, so with 4,000 partitions, 32 groups filled a partition of the offsets topic.
New groups' commits then failed for 30 days, and no problem was reported.

| Option | Outcome |
| --- | --- |
| A higher limit | Not built: a node may have to load all 16 partitions, which is already 256 MiB |
| Delete the least recently used group whenever memory is needed | Not built: a burst of new groups would delete the offsets of a consumer that is only restarting |
| Keep unused groups only in the log | Not built: the load time and the compaction would have no bound, so a limit would still be needed |
| Arrays per group and topic | Not built: no gain with thousands of single-partition topics |
| Keys shared by all groups, and pages of 64 offsets in arrays | Chosen: 14.5 bytes per offset by estimate. On real processes 265 groups fit in one partition |
| From 90%, delete groups that have been unused for 7 days | Chosen too. Kafka's default would have deleted them by then |

A problem is reported from 75%. More than about 4,000 groups of 4,000 offsets within 7 days are still refused, which
loses nothing. The first fetch from the full partition took 301 ms after its node had been stopped.

The first release needs the old amount of memory for the same log, so format version 1 keeps the old accounting.

| Fault | Test in `CommittedOffsetsTest` | Before the fix |
| --- | --- | --- |
| The clock is 40 days ahead | `wallClockThatJumpsForwardDeletesNoOffset` | No offset, expected 1 |
| The clock is 40 days behind during a commit | `wallClockThatIsBehindDuringCommitDeletesNoOffset` | No offset, expected 1 |
| Abandoned groups fill a partition | `partitionStoresHundredsOfGroupsWithThousandsOfOffsets` | The 33rd group gets `INVALID_COMMIT_OFFSET_SIZE` |

The defect `expire-group-by-wall-clock` fails 11 of 80 random seeds.
