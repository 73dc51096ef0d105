# The status page misreported (partly open)

**Found by** a model-made test of release 0.4 in a browser. Each was seen once.

**Fixed.** After its node had failed, `pollSection` replaced the problems by "No problems: Failed to fetch". A section now keeps its last state, and a warning names it as outdated. `status_page_outages` shows that.
The problems also fit a narrow screen, which has no test.

Refused retries counted as produced bytes, also in `client top`, because a request was counted at its arrival. Its batches now count when they are acknowledged, and the quota is charged as before (`QuotaTest.refusedBatchesDoNotCountAsProducedBytes`).

An operation that copied at its rate limit "was not progressing", because every refused promotion was a problem. A leader's refusal now becomes one when the learner's remaining bytes have not changed for the blocking timeout,
or at once if it copies no faster than its group appends. The cost is that delay; `blocked_reason` has the refusal from the start (`MembershipScenarioTest.copyAtTheRateLimitIsAProblemOnlyOnceItStops`).

**Open,** without tests:

- A group without a leader names no topics, and its next command, `node retire`, fails. Starting a node would do.
- A resize shows a brief "Unhealthy".
- Tables omit rows without a sign, and cut client IDs until they are equal. A note and wrapped IDs made the page of a large cluster 1,681 px high, above its limit of 1,620, and were taken back.
- "Used" counts reserved blocks, and a refresh clears the selection.
