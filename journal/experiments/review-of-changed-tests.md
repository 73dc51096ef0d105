# Changed tests, and three failures on an overloaded machine

A model that wrote none of the changes read each test that gradual migration, the append window, the pacer, relayed learners and the gap after a restore had changed.

## Checks that had become weaker

| Test | What it no longer detected | Now |
| --- | --- | --- |
| `PacingTest.congestedSourceDoesNotSlowTheDownloadsFromAnother` | The test was unchanged, but the pacer now learns its constant delay as external. It passed with a defect in which one congested source reduces the receiver's whole rate | The delay keeps rising. With that defect it measures 0.9 MB/s instead of over 80 |
| `BackpressureTest.appendsWaitInTheSocketAtEachLimit` | Its eight connections had become one client, which stops at half of the budget. No row reached the budget of the server | A row with eight client IDs has the former bounds |
| `recovery_outages.single_copy_of_salvaged_history` | Any number of duplicates. It had been relaxed after one run stored 4,011 records for 4,001 | Each batch has its own values, and a surplus record needs an attempt with an unknown outcome. Without one, the count is exactly 4,001 |
| `reconciliations.recovery_with_manifest_before_snapshot` | Surplus records at the end, and gaps at any offset among the last 20 records | The count is exact, and a gap must end at a multiple of 10^12 |

The data of the run with 4,011 records was gone, so its cause is not proven. The suspected one exists: with both followers paused for 3 s, `wire.append_values`
had one unknown outcome, repeated its batch, and stored it twice.

`FullLinkTest` now promotes a learner on a busy link only with relays. Without them that promotion is a [cost of the design](../decisions/relayed-learners.md).

## Three cases that failed once at a load average of 300

All three passed unchanged at a load average of about 100.

- **`maintenance_polls.rolling_upgrade_by_zone`: a timeout.** The catalog went from term 18 to 25 within 15 s, and the command reported that it did not answer.
- **`starting_nodes.clients_at_start`: a timeout.** Node 7 answered Metadata with an error until the case's 4 s had passed, and never with a wrong count. The owner elected its leader 3.7 s after that node's start. All three clients appended.
- **`stock_clients.producers_after_recreation`: neither a timeout nor a wrong answer.** The append ended after less than 14 of its 30 s. The logs show an election 4 s before the deletion,
  after which [one batch fails by design](../bugs/0.2/recreation-at-former-leader.md). A paused leader reproduced it: the first record got `UNKNOWN_SERVER_ERROR` and was not stored, and the second was acknowledged. The manual lacked this cause.
