# Finds that were seen once

None is open. The last one, an append that a recovery seemed to lose in a simulation, is [explained here](history-on-returning-node.md).
