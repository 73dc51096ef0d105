# An overdue follower dropped its new leader's probe

After a restart with a full WAL and a stalled checkpoint, a group had a leader that never committed its first entry. `LongReplayTest` showed it
when other changes shifted the simulated schedule.

A follower whose checkpoint is overdue drops requests, except those with only a leader's no-op. But the leader first sent an empty probe, 2,368 times in
a minute. My first guess, that the request repeated entries which the follower had applied, changed nothing.

The follower now also takes an empty request until it has committed an entry of the leader's term.
