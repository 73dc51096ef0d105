"""Components of the fault tests on real processes. See docs/development/fault-tests.md."""
