# A voter whose two directories were rolled back

Found by a model-made test of the known limits, on real processes. It follows [outdated disks](../../decisions/outdated-disks.md).

## How it showed

Voter R's data and state directory are copied. Voter L stops, and the leader H and R acknowledge 100 appends. H falls
silent, the copy is put back, and R and L start. They elected a leader after 300 ms, or after 5 minutes if R's machine had
rebooted, and all 100 appends were lost. The opposite fault had the same cause: with one dead voter, a reboot of another
stopped the group for 5 minutes, and a lost state directory for good, while `status` said that it would serve by itself.

## Cause

The marker that dates the data directory was on a disk too, by default the same one. Where it proved nothing, a timeout
took the place of evidence.

## The fix

No timeout ends the wait of a replica whose disk can be outdated. There are three new kinds of evidence, and none needs a format version.

| Evidence | Shows | Lasts |
| --- | --- | --- |
| `VolatileMarker`, in `/dev/shm`: the start ID and the WAL position, written before each acknowledgment | That the directory is exactly current, or that it is not | Until the reboot |
| The change times of `replicas/runs` and `runs-stamp`, each stored in the other | That the files are copies | Always |
| `Witness`: the last report of each run, in the memory of the node's fellow members and the catalog's voters | A later run or write, or that a silent voter relies on nothing that can be lost | While that process runs |

## Safety argument

A lost vote or acknowledgment of R matters only to the node that received it. So R can vote once every other voter has
either told R its position, or cannot rely on a lost write. For a silent voter H the second holds in these cases:

1. **The volatile marker matches.** It has seen every write that R acknowledged on this machine, and no copy or snapshot of a
   disk can roll it back. Nothing is lost.
2. **H was no contact of R.** R's contacts are the nodes that answer its reports or send it Raft messages. R reports a new one
   before it acknowledges anything to it. It reports the end of one only when all earlier writes are durable, with that WAL
   position. The disk has reached the reported position, so what it lacks was written without H.
3. **R and H exited together, and R was idle.** R reports the first write after an idle period before it acknowledges it. A witness that
   got no such report, and then a refused connection, has seen the whole run.
4. **H's node reports that H's state is gone.** Waiting cannot bring it back. This counts only after a reboot, not for a known copy.

Cases 2 and 3 need the latest report that any witness has, a witness that the disk itself lists as a contact (if it lists any), and no witness
that knows of more. Case 2 also needs the disk's own list of contacts to lack H.

| Rollback | Without a reboot | With a reboot |
| --- | --- | --- |
| `cp -a`, `tar`, `rsync` | The volatile marker is ahead | New files have new change times |
| `rsync --inplace`, `cp` over the files | The same | An overwritten file has a new change time. `replicas/runs` is skipped only if R has had the same run and contacts since the copy, and the witnesses then know the same as for a snapshot |
| Snapshot of a block device or file system | The same | Any witness that heard R afterwards exposes it. If none did, H was a contact at the snapshot and R waits, with one exception below |
| A damaged last WAL batch, or a disk that loses synced writes | The markers are ahead | The batch is taken for a torn one. If H was a contact, R waits, since a power loss refuses no connection. If it was not, H does not rely on the batch |
| The directory has run on another machine since | A witness that has heard that run exposes it at the first contact | As a snapshot |

With five voters, R needs no answer of one silent voter, since any quorum has another member that answers. That member could still
acknowledge a delayed entry afterwards, to a leader that was paused with R's lost acknowledgment. So unless the leader has answered, R moves
the voters to the next term and asks again. This costs one round trip, and no election that was not due.

### What no protocol can tell apart

H is down, R is in contact with L or with no node, and a block-level snapshot of R is taken. From then on no witness hears R. H returns and
commits with R. H falls silent again, R's machine reboots from the snapshot, and L becomes reachable. R's disk and L's memory are
then bit for bit those of a dead voter and a power loss of another. One rule must serve both, and we chose to serve: the second is an ordinary
fault, while the first needs a snapshot at the start of a partition, two outages of H and a rollback. Where the catalog has
other voters, R must be cut off from those too. A firewall that rejects connections makes a partition look like case 3 in the same way.

A resumed memory snapshot has no start at which to check anything.

## Rejected

- **The inode number alone.** `rsync --inplace` keeps it, and a new file often gets the number of a deleted one.
- **A file under `/run`.** Only root or the service manager can create its directory.
- **Witnesses that vouch from stored reports.** In the first fault L was down while R wrote, and its stored report matched the backup.
- **A witness that compares only the position.** It matches every snapshot from the start of a partition
  (`snapshotFromStartOfPartitionDoesNotVote`).
- **A promise of R not to work with H until L agrees.** That would close the case above, but R and H would not serve after the loss of L.

## What the timeout had hidden

Without it, 34 of 300 seeds made no progress. Most had a destroyed machine and a power loss that no witness survived; the
simulated operator now does what `status` says (`MachineReplacement`). The others were bugs:

- A node reported a voter as lost only during the start at which it had missed the manifest, and never after a deletion or
  the restore of a backup that predates the voter. It now reports every voter whose log it lacks.
- A starting replica followed the leader's latest answers, so it needed that leader's last uncommitted entries after its death.
  Only the first answer can depend on a lost write.

## Cost

| Event | Before | Now |
| --- | --- | --- |
| One voter is dead, and another reboots | 5 minutes | About 1.5 s after the start |
| The same, or a restart, without the state directory | No limit | The same as with it |
| One voter stays silent after a power loss that it shared with another, or that no witness survived | 5 minutes | Until it runs, if need be with empty directories |
| A voter dies while another is rebooting | 5 minutes | The same |
| Both directories were copied or had their owner changed, the machine rebooted, and a voter is silent | 5 minutes | Until it runs, or a recovery |

A container that gets a new `/dev/shm` at each start counts as rebooted. A node needs 4 KiB there, which stay until the reboot.
Each fsync of the WAL costs one more store to memory. A node calls each witness once per second, and its fellow members twice
more per idle period. A change of contacts writes two small files. The effect on throughput was not measured.

## Tests

`DiskEvidenceTest` has the rollbacks and the outages above, and `StartupTest` the rules of one replica. Random seeds roll back
both directories with and without a reboot, as blocks and as files, and no longer erase the state directory if that goes undetected.
The next loss no longer waits until a restored node has reached the catalog, unless a group was created meanwhile: the node cannot
tell that group from one that its backup lacks, so a second loss there needs a recovery, which `status` now says.
