# Journal

An entry describes the code of its time, with the names of that time; [docs/](../docs) describes the current product. All
finds and reviews are model-made.

| Index | Content |
| --- | --- |
| [Decisions](decisions/README.md) | One entry per design decision: the problem, the options with their measurements, and what failed |
| [Experiments](experiments/README.md) | Measurements, tuning attempts, test campaigns and reviews |
| [Bugs](bugs/README.md) | How each bug showed, its cause, the fix, its cost and its test |

Some entries cite "a prototype that was not kept". Its code is not in the Git history, so its figures cannot be reproduced.
Commit an alternative before removing it, and name that commit in the entry.
