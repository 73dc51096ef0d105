# Ages without wall clocks

Retention compared a segment's highest record timestamp with the leader's wall clock. Either could be wrong, and the
deletion was replicated. Producer state had the same fault in a weaker form: each log entry advanced its clock by up to
10 s of wall time, so an oscillating clock expired it.

## Options

Only the last one was built. The others were rejected by reasoning.

| Option | Fault |
| --- | --- |
| Refuse implausible record timestamps | Breaks the replay of old events, and judges by one clock |
| The median wall clock of the voters, at the append and at the deletion | A wrong time server moves all clocks together. With one voter down, a clock in the future stores an append time that blocks expiry. The simulator's checker would have to excuse a wrong majority |
| The wall clock of the process start plus monotonic time, by majority | A node that starts before its clock is synchronized stays wrong until it restarts |
| The leader's monotonic clock alone | Still a single clock |
| **Stored durations, which advance by what the local monotonic clock and a majority have measured** | Time without a majority is not counted |

`MajorityClock` asks the catalog's voters instead of each group's: one clock per node serves retention and consumer
groups, with three small calls every 5 s, and expiry already needed the catalog's quorum.

`AppendAges` are marks of offset and age, two for the open segment. A command of its own advances them, so the append
path does not touch them. It costs one log entry per group every 10 minutes, or every fiftieth of the shortest limit.

Producer state must expire without the catalog. Its clock uses the leader's monotonic time, under the existing limit of
10 s per entry.

Format version 1 has no append times. Using its record timestamps would have kept the fault, so the age of those records
starts when the version is raised. The price is up to one more retention period of data, once.

## Wrong guesses

- The first `MajorityClock` added the median of the voters' steps. With a fast local clock, it measured 60,049 ms in
  60,000: the median of values with jitter is biased, and the error accumulates. Each step now loses one round trip.
  With a local clock of rate 10 it measures 57,311 ms, so the test's guessed lower bound of 58,000 ms for that case was
  replaced by one derived from the round trips.
- A start value includes the local time since the last round. If a node took one directly after a pause, and the next round had no
  majority, its ages stood still for the length of the pause: 20 s and 10 s in seeds 1224321 and 1285586 on be4af24. `AgeDriver` now
  lowers its start value to any later one. Before that, `PausedNodeAgeScenarioTest` still had records after 5 s, with a limit of 500 ms.
 clock fault let 3 of 150 seeds find `age-by-wall-clock`. A jump stops no node, so large
  jumps now run in addition to the other faults in every second run: 25 of 100.

## Tests

| Fault | Test | Before the fix |
| --- | --- | --- |
| One or all clocks jump 40 days ahead | `RetentionScenarioTest.forwardClockJumpDeletesNothing` | Start offset 3, expected 0 |
| An append while clocks are 40 days behind | `appendDuringBackwardClockJumpIsKept` | Start offset 3, expected 0 |
| A timestamp in seconds | `recordWithWrongTimestampExpiresAtItsTrueAge` | Start offset 3, expected 0 |
| A timestamp in microseconds, or none | The same | Start offset 0, expected 3 |
| An oscillating clock expires a producer | `oscillatingWallClockExpiresNoProducer` | The retry of offset 0 was stored at 39,927 |
| A limit is set without confirmation | `RetentionIT` | Exit code 0, expected 2 |
