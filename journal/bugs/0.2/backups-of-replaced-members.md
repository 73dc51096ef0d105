# An outdated catalog had the only backups of a group deleted

Found by a model-made test of the operator's tools.

## Symptom

The catalog's backups predated the replacement of a group's three members. Seconds after `group recover catalog`, the new members deleted
their segments, and `group recover` restarted the group empty.

## Cause

The recovery took only unknown groups from the newer topology, and published the survivor's outdated members. A node
concluded from that topology alone that it had left the group. It hid its set-aside replica and released the segments.

## Fix

- The recovered catalog takes the voters of the newer topology, as placeholders until the group's leader reports.
- A node releases a discarded replica only if a quorum of the group confirms a complete configuration without it, and one that is
  not older than the replica's own. Until then it offers the replica to every recovery. A group that the topology does not know yet is never left.

Reading found another way to an empty restart: a survivor that missed the survey's 600 ms counted as lost. A recovery now waits until
every node that is up has answered. A survivor that stays paused until it counts as down, after 2 s, cannot be told from a lost one. The recovery
[waits for it](silent-survivor.md) for a limited time. If it continues later, it is [exported](cut-off-majority.md).

## Cost

One more round of requests before a release. A recovery right after a loss waits until the lost nodes count as down.

## Tests

`LiveBackupScenarioTest.recoversOnlyBackupsOfMembersThatCatalogBackupLacks` and
`RecoveryScenarioTest.waitsForSurvivorThatIsUpAndMissesSurveys` planned an empty restart before the fix.
The case `restores.catalog_older_than_members` shows it on real processes.
