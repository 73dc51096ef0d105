# The manual contradicted itself

**Found by** a model-made comparison of all promises in the manual of 0.2.

Each case was a general statement whose exception stood on another page. Some ended with a fix, such as the late retry of a creation and the
timeout after a reboot. The others now have their condition next to the promise: retriable errors, self-healing, the operations that give up
appends, the health endpoints, a slow disk and the size of a batch.

The documented settings of Sarama lacked `Version`, without which it sends Produce version 0 and is disconnected. The manual now has it.
Serving that version would need the old message formats.

The 2 s of a move still presume machines that are not overloaded. The README lists that as a known issue.
