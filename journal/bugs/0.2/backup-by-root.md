# A backup by root left a node that could not start

**Found by** a model-made test of the release archive, with nodes that ran as their own user.

**Symptom.** Root ran the manual's backup commands, and later extracted the archive into the data directory. The node exited with `AccessDeniedException`.

**Cause.** tar archived root's directory `backup` as `.`, and the extraction gave its owner and mode to the data directory.

**Fix.** The commands copy both from the data directory.

**Test.** The case `live_backups.owner_of_restored_directory`.
