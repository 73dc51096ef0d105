# Fixes that are written but not merged

These bugs are still in the [known issues](../README.md#known-issues). No patch has passed the full CI. Apply them in order with
`git apply -3`; the README and the list of expected failures will conflict.

| Patch | Bugs | Evidence |
| --- | --- | --- |
| [2](unmerged/2-replacement-on-full-link.patch) | A replacement on a full link | Its case held once, and its unit test fails without it. Not formatted, and not run with patch 1 |
