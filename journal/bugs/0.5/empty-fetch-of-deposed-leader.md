# A deposed leader answered a Fetch with `min_bytes=0` as if there were no new records

**Found by** a model-made check of histories of release 0.4. For the 250 ms in which a cut-off leader holds its readers, an incremental Fetch got a success without partitions, 2 s after the new leader had acknowledged an append.

**Cause.** In `PollingReader.finishPoll`, 0 bytes were always sufficient, which overrode the rule that a poll without records waits for a held partition.

**Fix.** While that rule applies, only an error ends the poll. A forwarded poll was not affected, because it needs an answer for every partition. No other option was considered.

**Cost.** Such a Fetch waits up to 250 ms, as one with `min_bytes=1` does.

**Tests.** `ReadScenarioTest.deposedLeaderDoesNotAnswerPollWithoutMinBytesAsEmpty`, and the case `fetch_sessions.empty_response_of_deposed_leader`.
