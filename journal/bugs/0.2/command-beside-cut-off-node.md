# A topic change failed while the first admin address was cut off

**Found by** a model-made test of the commands, on real processes.

**Symptom.** `topic create` said that the catalog may have no quorum, although it had one. The other listed nodes never got the request.

**Cause.** A node holds a topic change for 20 s, which is the command's whole timeout.

**Fix.** The command always tries a second address. It still fails if both are cut off.

**Cost.** Without a catalog, a topic change fails after 40 s instead of 20 s.

**Test.** `cut_off_commands.topic_changes_beside_cut_off_node`.
