# A merge after a rollback can restore outdated users and retention (open)

**Found by** a model-made test of [the version vectors](isolated-change-hid-lost-one.md), on real processes. Each needs a catalog that was restored with empty state directories.

| Case in `version_vectors` | Symptom | Cause |
| --- | --- | --- |
| `deleted_user_on_returning_node` | A user that was created and deleted after the backup authenticates again | The returning node has the creation, and no node has the deletion |
| `later_changes_after_node_returns` | A retention limit that was set after the restore is removed | Any lost change causes a merge, which takes the higher limit of every topic |
| `deletion_after_rollback_of_upgrade` | A deleted user returns, and 19 new ones are lost | Format version 2 logs no changes to replay |

**Why they stay.** The first cannot be told from a creation that must be kept. The second keeps records rather than deleting them, and a fix needs a version per topic, which was not
tried. The third needs a format that the restored catalog must not write yet.

The version vectors made the first two more likely, because a node now causes a merge however late it returns. We kept them, because the fault that they end deleted records.
