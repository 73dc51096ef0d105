# Bugs examined for release 0.4

- [A node did not start from files of both sides of a rollback](mixed-directory-copy.md)
