# Bugs examined for release 0.5

- [A frame above 64 MiB stopped the node that sent it](oversized-frames.md)
