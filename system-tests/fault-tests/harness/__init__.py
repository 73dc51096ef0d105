"""Components of the fault tests on real processes. See docs/fault-tests.md."""
