# One topic that could not be copied stopped all others

**Found by** a model-made review of release 0.4, whose design had chosen it.

**How it showed.** One record above 1 MiB, or one truncated or recreated topic, ended the mirror at every start, so the whole standby fell behind.

**Fix.** A failure stops its topic. The report lists it in `failed_topics`, and both lags are null meanwhile, so existing alerts fire. `--once` copies the others and exits with 1, as does a running mirror with no topic left.
A request that the target refuses is repeated for each topic or partition alone. Deleting or promoting the copy ends the failure, without a restart.

**Cost.** A monitor that watches only the process no longer sees such a failure.

**Test.** `failed_topics_beside_others` of `cases/mirror_reports.py`.
