# A start without a link, and then a reboot, stops a group with a dead voter

Open. Found by a model-made test of reboots.

## Symptom

One voter was dead, and appends continued. A second voter lost its link, was restarted, and was rebooted with the link restored.
No append was acknowledged within 40 s: it waited for the dead voter, although running nodes had seen that one fail first.

## Cause

`Attestation.excludesNode` needs a witness's report of every unconfirmed run, and no witness has heard the run without a link.

## A fix that was rejected

A run without a contact, a write or a witness was given the evidence of the run before it. The group then served in the simulator, but this
history elected a leader without three acknowledged batches, in all four seeds:

1. The holder H stops, and R is restarted without a link. A block-level snapshot of R is taken.
2. H returns, and commits with R while no other node hears them.
3. H falls silent, and R reboots from the snapshot with its link restored.

R's disk and every witness are then the same as after the harmless reboot, so no rule at R's start can serve in one history and wait in the other.
R could refuse step 2 until a witness has heard its run, but then R and H would not serve after the loss of the third voter. The
[undetectable rollback](rolled-back-voters.md#what-no-protocol-can-tell-apart) is this history without the restart; it was not widened.

## Test

`reboots.restart_without_link_then_reboot` and `reboots.reboot_without_link_then_reboot` are expected failures. Their control omits the start without a link.
`DiskEvidenceTest.snapshotFromStartWithoutLinkDoesNotVoteAfterUnwitnessedReturn` has the history above.
