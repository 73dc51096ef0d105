# Fixes that are written but not merged

These bugs are still in the [known issues](../README.md#known-issues). No patch has passed the full CI. Apply them in order with
`git apply -3`; the README and the list of expected failures will conflict.

| Patch | Bugs | Evidence |
| --- | --- | --- |
| [1](unmerged/1-stalled-leaders-and-links.patch) | Stalled leaders, slow fsyncs, changed addresses, failed links, untrue status | 19 cases held once, and 200 seeds passed. No controls, integration tests or real overload |
| [2](unmerged/2-replacement-on-full-link.patch) | A replacement on a full link | Its case held once, and its unit test fails without it. Not formatted, and not run with patch 1 |
| [3](unmerged/3-full-quorum.patch) | A group with two full members | Its case and control held, and 400 seeds passed. No static analysis |
