# The status page misreports (open)

**Found by** a model-made test of release 0.4 in a browser. Each was seen once, and none has a test.

- After its node fails, `pollSection` replaces the problems by "No problems: Failed to fetch".
- A group without a leader names no topics, and its next command, `node retire`, fails. Starting a node would do.
- An operation that copies at its rate limit "is not progressing", and a resize shows a brief "Unhealthy".
- Refused retries count as produced bytes, also in `client top`.
- It shows three problems and five consumer groups without a sign of the rest, and cuts client IDs until they are equal.
- "Used" counts reserved blocks, the problems overflow a phone's screen, and a refresh clears the selection.
