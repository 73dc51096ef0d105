"""What a case uses to state its promise. Any other exception is a failure of its setup."""

import pytest

from harness.support import log_event


class PromiseBroken(Exception):
    """The product did not keep the promise that the case checks."""


# pyproject.toml describes these three.
mark_ci = pytest.mark.ci
mark_slow = pytest.mark.slow
mark_timed = pytest.mark.timed
# Not strict, because many known issues depend on a race. A pass is reported as XPASS.
mark_expected_failure = pytest.mark.xfail(
    raises=PromiseBroken, strict=False, reason="listed in docs/known-issues.md"
)


def check_promise(held, expected, actual):
    log_event(f"expected: {expected}; actual: {actual}")
    if not held:
        raise PromiseBroken(f"expected: {expected}; actual: {actual}")


def check_equal(actual, expected):
    check_promise(actual == expected, expected, actual)


def check_no_exit(cluster):
    check_equal(f"exited_nodes={cluster.list_exited_ids()}", "exited_nodes=[]")
