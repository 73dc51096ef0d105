# A start without a link, and then a reboot, stops a group with a dead voter

Open. Found by a model-made test of reboots.

## Symptom

One voter was dead, and appends continued. A second voter lost its link, was restarted, and was rebooted with the link restored.
No append was acknowledged within 40 s: it waited for the dead voter, although running nodes had seen that one fail first.

## Cause

By reading: `Attestation.excludesNode` needs a witness's report of every unconfirmed run, and no witness has heard the run without a link.

## Fix

None was attempted. A run that no witness has heard could be accepted if it lists no contact and the preceding run excludes the voter.
That would slightly widen the [undetectable rollback](rolled-back-voters.md) to a block-level snapshot.

## Test

`reboots.restart_without_link_then_reboot` and `reboots.reboot_without_link_then_reboot` are expected failures. Their control omits the start without a link.
