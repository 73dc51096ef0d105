# A saturated leader counted as a slow disk

**Found by** a model-made run of `surges.saturated_disk`, in which every WAL write of all three nodes takes 20 ms.

**Symptom.** Four new terms in two surges. The catalog marked the group's leader as `degraded`, then its successor, and then the third node.

**Cause, from the log and the code.** A node reported its longest time from the submission of a batch to the end of its sync, and is [degraded](../../decisions/slow-disk-detection.md) at four times its peers' value.
An overloaded leader writes batches of up to 4 MiB, which are eight writes, and a batch can wait for the previous one. Its followers get smaller batches. So equal disks differed by the role of their node. The batch sizes were not recorded.

| Option | Result |
| --- | --- |
| Exclude only the wait for the previous batch | Not run. It leaves a factor of eight |
| Divide by the number of writes | Not built. A sync of 100 ms would count as 12 ms in a full batch, and be missed |
| Report the slowest step: one write, or the last write with the sync | Chosen. The next run had no election and no degraded node, and stored 7,190, 9,670 and 10,549 records per second, against 7,236, 9,698 and 10,101 |

**Cost.** A disk counts as slow only if one write of 512 KiB, or the last with its sync, reaches the threshold. With 25 ms, that is below about 20 MB/s.

**Tests.** `WriteTimerTest`, and that case, which had also passed before.

## The other surges on the final window
One run each, on CPUs that other tests could not take. None had an election.

| Case | Stored per second | p99 afterwards, ms |
| --- | --- | --- |
| New producers | 35,000, 30,700, 34,200 | 12, 14, 13 |
| TLS | 20,500, 26,700, 33,300 | 15, 13, 8 |
| Link | 2,400, 2,800, 2,200 | 6, 4, 4 |

In the same conditions, a flood raised the others' p99 of 8.4 ms to 53 ms (history), 35 ms (appends, and wide ListOffsets), 23 ms (unread Fetches) and at most 15 ms (the other five kinds). The goal of a factor of two is still missed for those four.
