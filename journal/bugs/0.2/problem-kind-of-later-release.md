# The command failed on a problem kind of a later release

**Found by** a model-made test of the 0.2 command against nodes of 0.3.

**Symptom.** While a node was `node_stalled`, `status --problems` retried for 20 s and printed no problem.

**Cause.** The JSON mapper ignored unknown fields, but not unknown enum constants.

**Fix.** An unknown problem kind is read as null, and its cause and remedy are printed. Other enums stay strict: commands branch on them, and `--wait` cannot
tell whether an unknown state is final. The 0.2 command cannot be changed, so the changelog has a step that upgrades it.

**Cost.** None.

**Test.** `AdminJsonTest`.
