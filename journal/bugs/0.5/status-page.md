# The status page misreported (partly open)

**Found by** a model-made test of release 0.4 in a browser. Each was seen once.

**Fixed.** After its node had failed, `pollSection` replaced the problems by "No problems: Failed to fetch". A section now keeps its last state, and a warning names it as outdated. `status_page_outages` shows that.
Without a test: a table says that it omits rows, client IDs wrap instead of being cut until they are equal, and the problems fit a narrow screen.

**Open,** without tests:

- A group without a leader names no topics, and its next command, `node retire`, fails. Starting a node would do.
- An operation that copies at its rate limit "is not progressing", and a resize shows a brief "Unhealthy".
- Refused retries count as produced bytes, also in `client top`.
- "Used" counts reserved blocks, and a refresh clears the selection.
