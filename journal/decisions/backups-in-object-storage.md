# Backups in S3, and one every 5 seconds

**Problem.** A backup was a directory, and a command that ran once. The store interface already had immutable objects, but the code above it
assumed a lock, free reads and few runs:

| Assumption | With S3 and `--follow` | Now |
| --- | --- | --- |
| A lock ends with its process | S3 has none | Every write is conditional, and a pack that does not continue the saved logs is skipped |
| A manifest lists all packs | 16 packs of 20 bytes every 5 s make 48 GB of manifests on the first day, and three times that on the second | It lists those since backup `N & (N - 1)` |
| A worker ends with its own pack | Up to 64 tiny objects per run | Remainders below 1 MiB share one |
| Each worker of a restore reads all indexes, and then chunk by chunk | Two requests per worker and pack, and one per chunk | Two readers, with parallel requests of up to 4 MiB |
| A thread has its own connections | Each run has new threads, so it leaked them | A pool per address |

These came from reading the code, and the sizes are calculated.

## Choices

Only the chosen options were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| HTTP client | Apache HttpClient 5 | `HttpURLConnection`, which is 2 MB smaller, but by default keeps five connections. Netty, whose version the SDK would constrain |
| Concurrent writers | `If-None-Match` on every object. One writer gets each manifest number, and a manifest names its packs | A lease: it needs clocks, delays the restart after a kill, and still does not fence a paused writer |
| A retry that finds its own object | A random ID in the object's metadata | The ETag, which is no checksum with some kinds of encryption |
| Uploads | One PUT from memory; a pack is 1/256 of the heap | Multipart uploads, which a kill leaves behind. Temporary files with unencrypted records |
| Retries | By time: 60 s, or 3 s before the first success | The SDK's, by count: refused connections use them up at once, and timeouts take many minutes |
| The lists of packs | A Fenwick tree | Only the new packs: a restore would read every manifest. Only a checksum of the listing: it cannot name a missing pack, or ignore a foreign one |
| `--follow` | Ordinary backups in a loop, with the writer's state kept | A stream per partition: a second format, and commits that can be ahead of records |

The price of the tree is that a backup needs up to log2(n) earlier manifests, beside the earlier packs. Each manifest still has all partitions and commits.
Each run still reads the last saved batch of every partition, to detect a rollback.

## Cost of the SDK

34 jars with 11 MB. All have their licence inside, except `reactive-streams`, whose MIT-0 asks for none. The runtime gains the module `jdk.net`.
No SDK class is loaded for another command. In 15 alternating runs on a saturated machine, the median CPU time of `flotilla --version` was 1.18 s before and 1.15 s after,
and that of a `status` without a cluster 0.70 and 0.67 s.

## The rate of a restore

All runs restored the same 1 GB of 4,000 uneven partitions into six nodes and two groups, on a memory file system and 8 cores that other work saturated (load average 60 to 110).
Equal runs took 4.6 to 10 s, so only CPU times and the model below say much.

| Suspect | Finding |
| --- | --- |
| The node thread | No. It takes 1.4 to 1.9 s for a group's 500 MB, mostly in copies |
| New nodes | Their compilers took 13 to 16 s of CPU, and 3 s in a second restore. With the start of the command and the creation of 4,000 partitions, that is most of a run of 1 GB |
| The command's collector | Yes. With the serial collector and a young generation of 64 MiB, queued chunks were promoted: 1.9 s of pauses, and 2.1 GB of new heap. G1 with regions of 1 MiB does not copy them, and huge pages cut the system time from 2.2 to 1.0 s |
| Checkpoints | Only with heaps of 256 MiB. The first round after an idle time was planned for 5.6 s, kept pausing after its escalation, and took 2.1 s. Appends waited for 0.7 s, and followers dropped entries and copied segments. With 2 GiB the leader was never overdue. Not changed |
| The busiest partition | **Yes.** It has a tenth of the bytes, and one request of 896 KiB at a time |

To see the last one without the noise, the client restored into a fake cluster that answers each import after 30 ms (three runs each, in seconds). That partition alone needs about 3.5 s.

| Reader | Time |
| --- | --- |
| Each worker reads all indexes (before) | 4.47, 3.89, 3.87 |
| One reader in the order of the packs | 5.30, 4.43, 4.45 |
| A second one for partitions that fill a worker | 4.55, 3.95, 4.07 |

So the single reader, which S3 needed, first made a restore slower. With these partitions, 500 MB/s needs commits of 896 KiB within 18 ms. More needs several imports of a partition
in flight, which was not built: a node suspends a connection during such a request, and two connections can reorder them.

No gain of the whole restore is proven. Alternating runs of the former and the new command with 1 GB, in seconds, on the saturated cores:

| Run | Before | After |
| --- | --- | --- |
| Restore into one warm cluster | 17.6, 11.8, 11.3, 9.6 | 10.1, 9.9, 8.7, 9.1 |
| Restore into a new cluster of each build | 7.6, 10.3, 8.5 | 12.1, 11.7 |
| Backup | 3.2, 2.9, 3.6 | 3.0, 3.4, 3.7 |
| Verification, which now copies each chunk out of its range | 1.0, 1.3, 1.3 | 1.5, 1.7, 1.8 |

A first backup of 10 MB to S3 took 11 s. That was SeaweedFS, whose second write after a start took `curl` 19 s too, so `scripts/backup-speed` now waits for it.

## Checks

The cases `s3_backups` run SeaweedFS 4.18, and pause, kill and restart it. They also run three backups at once. AWS itself, TLS to S3, credentials from a role, missing credentials
and a server that ignores `If-None-Match` are untested.

## Objects that disappear under `--follow`

The model-made check of the promises deleted a pack from the bucket, and a running `--follow` kept reporting complete backups. A lifecycle rule of a bucket would do the same.
`TargetMonitor` now lists the target beside each run. A listing inside the run was not built: a day adds about 17,000 packs, or 17 pages, so a month's target would exceed the lag's goal.
A run waits for the listing for at most a second, and a slower listing is followed by a pause of 20 times its excess. No large target was timed.
