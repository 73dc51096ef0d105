# `backup --follow` reported complete backups of a damaged target

**Found** by the model-made check of the promises of release 0.4.

**Symptom.** After one S3 stall of 6 s, it reported complete backups for 100 s although an object had been deleted. It never noticed a corrupt one.

**Cause.** The pause after a listing was 20 times that listing's duration beyond a second, without a limit. No object was read.

**Fix.** The pause follows the shorter of the last two listings, so one stall causes none, and has at most 60 s. `PackScrubber` verifies the packs in turn, from a random one.

**Cost.** Up to 128 KiB/s of reads from the target, or 11 GB a day. At that rate a large target takes long, so `backup verify` remains the complete check. Verifying every pack for every report would read the whole target every 5 s.

**Tests.** `BackupTest.repeatedRunReportsCorruptPack`, and `TargetMonitorTest`.
