# The status page misreported (partly open)

**Found by** a model-made test of release 0.4 in a browser. Each was seen once.

**Fixed.** After its node had failed, `pollSection` replaced the problems by "No problems: Failed to fetch". A section now keeps its last state, and a warning names it as outdated. `status_page_outages` shows that.
The problems also fit a narrow screen, which has no test.

**Open,** without tests:

- A group without a leader names no topics, and its next command, `node retire`, fails. Starting a node would do.
- An operation that copies at its rate limit "is not progressing", and a resize shows a brief "Unhealthy".
- Refused retries count as produced bytes, also in `client top`.
- Tables omit rows without a sign, and cut client IDs until they are equal. A note and wrapped IDs made the page of a large cluster 1,681 px high, above its limit of 1,620, and were taken back.
- "Used" counts reserved blocks, and a refresh clears the selection.
