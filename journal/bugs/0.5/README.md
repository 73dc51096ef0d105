# Bugs examined for release 0.5

- [A frame above 64 MiB stopped the node that sent it](oversized-frames.md)
- [The target's own retention deleted mirrored records that the source still had](mirror-target-retention.md)
