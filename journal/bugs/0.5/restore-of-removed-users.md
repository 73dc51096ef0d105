# A restore brought deleted users and revoked grants back

**Found by** two model-made tests of release 0.4.

**How it showed.** After a backup, `user delete` and `acl revoke`, a `restore` of a deleted topic without `--topic` gave the operator its old password again, and the other user its grant. So did the repetition of a finished restore. Neither printed a word.

**Cause.** It created each absent user, and took an existing one with the same role and password for that of an interrupted run, whose grants could be missing. It also overwrote all settings. With `--number`, it ignored the removals that later backups had.

**Fix.** `RestoreUser` creates a user with its grants in one entry, so a repetition can skip every existing user. The catalog refuses it if the name was deleted after the backup. `PolicyRestore`
intersects each user with that of the latest backup, adds that backup's revocations, leaves later settings and quotas alone, and prints what it skips.

## Options

- Skipping every name that was ever deleted loses a user that was created again before the backup, because the restore copies those deletions first. So the times are compared, and a leader makes the time of a name rise even if its clock is behind.
- `EditUsers` is atomic and needs no new format, but sets no role. After an interruption between it and `SetRole`, the user would look like a demoted one.
- Taking the latest backup's users whole would restore what was granted later, which an operator who selects an earlier number can want to drop.

**Cost.** `RestoreUser` is new in format version 5. Before `upgrade finish`, and above 10,000 grants, a user takes several requests; after an interruption between them, the next run names the user and adds nothing. A user deleted by mistake must be created by hand.
A user takes one request instead of one plus one per 100 grants. Three alternating runs of three nodes with TLS on three CPUs of a busy machine: 200 users with five grants each took 25.2, 24.1 and 23.0 s with 0.4, and 13.6, 15.3 and 16.2 s now.

**Tests.** `restored_users.restore_of_deleted_topic`, `.repetition_of_finished_restore`, `.restore_of_earlier_backup`.
