# Maintenance approved stops that it had to refuse

Three model-made tests found one wrong approval each.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Two voters were repairing a segment from the third, whose maintenance was approved. After its disk was swapped, 4,400 of 5,000 records were unreadable | `NodeMaintenance` read only the lag, and a voter keeps up with the log while it repairs | A voter counts only if it has no byte to copy, repair or verify, as for `status --check` |
| An election during a catch-up ended `maintenance stop --wait`, and the next node's start was approved. The group then stalled | A new leader measures lag from its election, so every member was under 1 s behind for a second | The leader reports the lag as unknown until the member has the term's first entry, or that second has passed |
| A repeated start succeeded although another voter had failed | The request returned before the check if the node was in maintenance already | A repetition is refused if another voter is down or repairing, and stays pending while one lags |

The unknown lag is fixed in the report and not in the maintenance check, because health, the leader balancer and the promotion of
a learner read the same value. It is the largest number, so a controller of release 0.2 takes it as behind, and no format changes.

The first idea was that the controller distrusts a term's reports for a second. That delays every rolling restart after each
transfer of a leadership. Instead, a leader that reports an unknown lag of a responsive member reports again after 20 ms, and a
start that depends on such a member is repeated internally instead of being refused.

A repetition is not refused for lag, because `--wait` polls by repeating the request while its own transfers cause elections.

**Cost.** After an election, `status` is unhealthy for about 20 ms longer. A node cannot enter maintenance while another voter of
one of its groups repairs a segment.

**Tests.** `MaintenanceApprovalTest`; on real processes, the cases `last_intact_copy`, `lagging_voter_after_election` and
`repeated_start` of `maintenance`.
