# A recovered catalog applied uncommitted entries

Found by a model-made test of the operator's tools.

## Symptom

The catalog's leader stored the creation of a topic and failed. The other two members created `payments` with the same
partition IDs, and were then lost. After `group recover catalog` from the former leader, the 1,000 records of `payments` in a group
without any failure were deleted, or were served as the topic that had never been created. An uncommitted deletion or
retention limit deleted records that were acknowledged after it.

## Cause

The survivor applied its whole log, as that of a data group must. The recovery then compared the index of an uncommitted entry
with the topology's version, and deleted the partitions of every topic that the topology lacked.

## Fix

The catalog's survivor applies only the entries up to its recorded commit index, and the founding command, which is the same
in every log. The topology has the effects of later committed entries, and the groups report members and owners. A partition ID that the
adopted topology lists is never deleted, which also covers a survivor from before an earlier rollback.

Replaying the tail whenever no topology is ahead of it was rejected by reasoning: the lost members can have overwritten a
deletion without changing the topology.

## Cost

A change that was committed in the last 200 ms before the loss, and that no surviving topology shows, is lost. Format version 1
records no commit index, so a restarted survivor of that version loses the settings since its last checkpoint.

## Test

`UncommittedCatalogEntryTest` failed in all 6 cases before the fix.
The cases `recoveries.uncommitted_topic_in_shorter_log` and `recoveries.uncommitted_topic_in_longer_log` show it on real processes.
