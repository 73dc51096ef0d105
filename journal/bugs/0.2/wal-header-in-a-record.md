# A record that resembles a WAL header

**Found by** a model-made test of the storage core. Twenty valid records whose value repeated a batch header of version 2
kept all three members of their group from starting: `File wal/...009.wal has format version 2`. The writer needed only the
right to append to one topic.

**Cause.** A start examines every block after the end of the log, to tell a torn batch from damage to synced ones. In a
recycled file those blocks hold old records. `BatchHeader.decode` checked the version before its caller compared the file
number and the directory ID.

**Fix.** A block is a header only if it has this file's number and the directory ID, a random number of 63 bits that no
client sees. Its other fields are evaluated afterwards. The files need no repair, so a node that could not start now starts
with all its records. Reading the code showed two more ways to the same place:

- A torn batch can hold a copy of its own WAL file, which has the right ID. The start took that for lost writes and voided
  the node's replicas. Only a header with a later sequence number now counts.
- The directory ID came from the same `SplittableRandom` as the member IDs that consumers receive, and one output of that
  generator reveals its state. A node now uses a `SecureRandom`. Neither way was tried on real processes.

Zeroing each recycled file would also have worked, but doubles the WAL's writes and does not cover a torn batch.

**Cost.** Later versions must keep the layout of the header. A follower draws one secure random number per message of its leader.

**Test.** `WalForgedHeaderTest`; three of its four cases fail without the fix.
On real processes: `restarts.wal_header_in_record`.
In `failed_starts.wal_header_in_record`, release 0.2 could start none of three nodes. This release started them, and all 4,020 records were read.
The case also held at [ten times its load](tenfold-loads.md).
