# Bugs

Each entry has how the bug showed, its cause, the fix, its cost and its test.

- [Bugs of release 0.2](0.2/README.md)
- [Bugs examined for release 0.4](0.4/README.md)
- [Bugs examined for release 0.5](0.5/README.md)
