# A command beside a cut-off node failed after one late probe

**Found by** a model, in [the full suite](../../experiments/full-suite-of-0.5.md) on a loaded machine.

**Symptom.** `topic create` failed with "192.0.2.2:27002: stopped answering", although that node and the catalog were healthy.

**Cause.** The first address was cut off, and held the request for the whole timeout. The command [then tries one more](../0.2/command-beside-cut-off-node.md). It abandons an attempt whose node answers a
probe 200 ms later than another one, and relied on the next round to repeat it. After the timeout there is none.

**Fix.** After the timeout, an abandoned attempt does not count, and its address is tried again behind the others. Each abandonment doubles the interval of the probes, so this ends.
A longer timeout would only have moved the case.

**Cost.** A command that fails anyway can take a few attempts longer.

**Tests.** `AdminConnectionTest.repeatsAbandonedAttemptAtSecondAddressAfterTimeout` and `cut_off_commands.topic_changes_beside_cut_off_node`.
