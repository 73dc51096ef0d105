"""What a case uses to state its promise. Any other exception is a failure of its setup."""

from harness.support import log_event


class PromiseBroken(Exception):
    """The product did not keep the promise that the case checks."""


def check_promise(held, expected, actual):
    log_event(f"expected: {expected}; actual: {actual}")
    if not held:
        raise PromiseBroken(f"expected: {expected}; actual: {actual}")


def check_equal(actual, expected):
    check_promise(actual == expected, expected, actual)


def check_no_exit(cluster):
    check_equal(f"exited_nodes={cluster.list_exited_ids()}", "exited_nodes=[]")


def mark_slow(test_function):
    """Excludes a case from --quick, because it takes minutes or needs idle CPUs."""
    test_function.is_slow = True
    return test_function
