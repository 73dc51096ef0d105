# Copies leave the node thread, and lose their default cap

## The problem

A member was copied at 165 MB/s, because `max_transfer_rate` was 200 MB/s. Without the cap the rate was 380 to 480 MB/s on a disk that writes
1,000 MB/s. A profile showed the receiver's node thread 70% busy, at 1.2 to 1.6 s per GB, in TLS, framing, decoding and the copy into tail buffers.
That thread also serves the appends of all other groups of the node. Larger windows, no delay feedback and fewer syncs had each gained nothing.
The [measurements](../experiments/copy-rate.md) show about 580 MB/s now.

## The path of a byte

| Step | Before | Now |
| --- | --- | --- |
| Read | Through the page cache, which a copy of 10 GB empties, into a new array | Direct, into a reused array |
| Encode | Node thread | The read thread |
| Checksum, TLS, send; receive, TLS, checksum | Node thread | Bulk thread |
| Decode | Node thread, into a new array | A slice of the frame |
| Store | Node thread, into pooled pages, which evicted the recent records of all partitions | The slices become the pages until they are written |
| End of backpressure | The next tick, up to 10 ms later | The finished write or fsync |

**The receiver cannot know a connection's lane when it accepts it.** A lane in the handshake would be refused by release 0.3, and a second port
would change every firewall. So a connection moves to the bulk thread after its first frame with a bulk endpoint. The wire format is unchanged.
The bulk thread stops reading a connection while 4 MiB of it wait for the node thread.

**Borrowed pages instead of a second write path.** Writing a chunk past the tail buffer would make a segment's length advance only after the write.
A replica that applies entries, and other downloads, extend the same segment at any time, and rely on that length. Pages that are slices
of the frame keep all invariants of the store.

**Not built: one buffer from socket to file.** TLS decrypts into its own buffer, a frame is verified as a whole, and a direct write must begin with the
file's partial block. Two copies remain on threads that are not the limit.

## Many segments

With 12,000 partitions on an idle machine, the node thread had tasks of 14 ms in `HistoryCopier` and of 10 ms in `DownloadScheduler`. Both worked through all segments,
or a whole window of small ones, at once. Now a task sends two requests, a download queues its extents 512 at a time and tracks what remains without a scan, and the copier's
periodic scan visits 256 partitions per task. A capture is decoded on an I/O thread. The final check that all extents are durable stays one task, since a deletion
between two slices would go unnoticed.

## The pacer took noise for its own effect

Copies had fallen to 2.6 MB/s under steal. Reading the code gave two causes:

- **One slow fsync counted for a second.** The signal was the WAL's moving average, which a nearly idle WAL, such as a learner's, reported unchanged to
  100 probes. That is a reduction to 2%. The signal now covers 10 ms, and each write is about one sample.
- **A lasting rise was learned only in the pauses,** by a factor of two every 5 s. Now a delay that has reduced the rate to an eighth, and persists,
  counts as normal until the next pause.

A trace on a machine with a load average of 200 showed two more. One false alarm in the first 100 ms ended the fast start, after which the rate needed 2 s to reach 100 MB/s.
Growth now accelerates from 2% to 15% per step, after 20 steps without congestion. This replaced a first version that restarted the fast growth only when it had learned a delay.
And before the first pause, the baseline sank to the lowest median of five samples: 1.0 ms on a disk whose usual latency was 2.5 ms. For disks it now takes 15.

Rejected without a run: a threshold of a quarter, since 4 MiB of queued writes can keep a slow disk busy for as long as that reduction takes; and pauses on demand,
since a receiver that pauses alone takes the queues of the others for normal. On a link the learned delay stays within 10 ms of the minimum, because a link that the
appends fill looks exactly like noise.

Simulated (`PacingTest`, one seed), with fsyncs of 3 to 9 ms instead of 0.5 ms for half of the time and a cap of 100 MB/s: bursts of 0.1, 0.3 and 1 s
leave 64, 84 and 78 MB/s. Processes that run for half of the time, in slices of 2, 5 and 15 ms, get 81, 66 and 46 MB/s.

**Cost.** While a neighbor disturbs a disk, a copy adds up to a quarter to that delay, for up to 5 s after it has ended.

## The floor and the cap

The guaranteed rate made up for only 2 ms of lateness, so a process that ran for 20 ms of every 100 got a fifth of it. It now makes up for 200 ms.
That alone gave 2.30 MB/s instead of 2.5 on real processes, since the window allowed only 25 KB per round trip. Window and chunks now grow with the lateness of the pacer's own timer.
They do not grow with the backlog, which a full link causes too.
The append rate, which adds to floor and cap, was smoothed over 10 s and fixed for a whole round. It is now the mean of 3 s, and is queried every second.
