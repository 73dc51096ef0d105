# Clients migrate gradually after a planned change of the leader

**Problem.** A leadership transfer takes milliseconds, but it redirected every client at once. With 3,000 TLS clients the new leader then had 1.7 s of
handshakes to do, and the p99 of the worst 10 s was 363 to 387 ms. A prototype forwarded appends and redirected each connection at a random time within 8 s.
It reached 222 to 301 ms, and made stock Java producers worse (64 to 166 ms).

## What a redirect costs

From the sources of the Java client 4.4.0, and of librdkafka 2.0.2 and 2.13:

| Event | Java | librdkafka |
| --- | --- | --- |
| `NOT_LEADER_OR_FOLLOWER` with a leader hint | No backoff, because the leader epoch has changed. It sends nothing until a Metadata response | The retry backoff of 100 ms, also with the hint |
| A hint in an acknowledgment | Ignored | From 2.5 on it is followed. An idempotent producer first waits for its requests in flight |
| Its own refresh while a batch is forwarded | The next batch can overtake it. The gap is an error without a new epoch, so the backoff of 100 ms applies | An idempotent producer waits for its requests in flight. Another one does not |
| A closed connection | A refresh, and the backoff for requests in flight | The same |

The third row probably explains the prototype's result: its Java producers refreshed often. Forwarding until the client's own refresh was not built. That comes
after 5 minutes by default, so a retirement would take that long, and the race would remain.

## Decision

- Only a transfer or a seal starts a migration. A leader that was deposed or paused can hold requests that their clients have repeated elsewhere, so it redirects at once. Since 0.5 it [forwards idempotent appends](proxies-after-a-failover.md).
- An idempotent librdkafka producer gets the hint in an acknowledgment, per partition. All others get an error with the hint.
- The steady path has no pipeline. An append goes to the local leader, and only a refusal after a handover is forwarded. So the timeouts of failures are unchanged.
- After a failed forwarding, or 250 ms without a leader that takes the batch, the connection is redirected.
- Metadata names the real leader throughout. A new client, or one that refreshes, is one fewer to redirect.

| Pacing | Assessment |
| --- | --- |
| A random time in a fixed period (the prototype) | Every stop and retirement takes the whole period, also with one client. A client with several sources leaves at the earliest of its times |
| A rate at each source | The destination gets the sum. One redirect also reveals every other move, so a client connects to several destinations |
| **Permits of the destination, and a fixed point in 20 s as the limit** | A permit is one flag in a forwarded append and its result. The destination counts the connections that really arrive, whatever caused them. The point follows from the producer ID, so all sources agree |

The rate is 150 per second. It is not what a node can take, which is ten times that. Each redirect puts a handshake into one append, and 3,000 of them
within 10 s are 1.5% of the reference run's appends, so the handshake would be the p99.

## Order

`testing/models/migration.pml` checks these rules, and finds a violation without each of the first two.

- Forwarding starts when all local attempts of the partition have ended, because a seal refuses proposed appends after later ones.
- Without sequences, the [fence](clients-that-switch-leaders.md) refuses a forwarded append after a direct one of that client, also after one that waits for the election.
- Two delays make these refusals rare. The new leader repeats a batch with a sequence gap for up to 63 ms. It delays the first direct append without sequences by 20 ms.

The first version failed `migrations.order_of_switching_producers`: two librdkafka producers without idempotence, which refresh every 200 ms, had three records out of order in eight moves. Two races
remained, both also in release 0.3. A direct append could precede the client's first forwarded one, so a new leader now delays appends without sequences during its first 50 ms, also after a failure.
And a redirect could cross the client's own refresh, so these clients get none in the first second. For a client that refreshes less often that race remains, for one round trip per redirect.
No server can close it, because the new leader cannot know that an earlier batch was refused.

## kafkajs and readers

kafkajs has one node whatever the leaders are. That node used to learn of its retirement only after the operation had succeeded. Now the response to its report tells it when its last
replica is gone, or its maintenance has begun. It then sends these clients away, all at once, and the operation waits for up to 20 s.

Readers are redirected at once. Forwarding for them was not built or measured. A forwarded poll costs the new leader's node thread a cursor per partition, twice per poll,
while their handshakes run on other threads. A fleet of thousands of TLS readers is the case that would decide it.

## The waves stay

"Begin all moves of an operation at once" removed [the waves](slow-start.md), and "Restore the waves of moves" reverted it. The growth and the move of the secure season with
3,000 clients, with data in memory, on 16 CPUs of a busy machine. The runs alternated, and all verified. A second run without waves was cut off by a time limit.

| | Steady p99, ms | Growth: p99 / maximum, ms | Move: p99 / maximum, ms | Seal to activation, ms | Handoff of the growth, s |
| --- | --- | --- | --- | --- | --- |
| Waves | 11.0 | 28 / 87 | 27 / 56 | 3 to 12 | 6.1 |
| None | 8.6 | 34 / 79 | 43 / 81 | 6 to 35 | 0.8 |
| Waves | 7.4 | 18 / 44 | 12 / 27 | 3 to 15 | 6.1 |

The connections no longer need the waves, but without them the p99 stayed at 30 to 59 ms for three to four seconds, about as long as the copies ran.

## Cost

- Under load, a retirement, a maintenance and a stop take 1 s longer, and up to 21 s with 3,000 clients.
- If the previous leader fails meanwhile, its remaining clients see a failure of a node that leads nothing.
- If the link between the two leaders fails meanwhile, an idempotent append waits 0.7 s, and another one 5 s for its outcome.
- Producers without idempotence that share an address and a client ID are all redirected when the first one switches.
