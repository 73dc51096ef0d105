"""Tests of the timeouts of `wait_until`."""

import unittest
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from cluster import pause_timeouts, wait_until

pytestmark = pytest.mark.ci


class TimeoutTest(unittest.TestCase):
    def test_timeout_of_other_thread_continues_after_pause(self):
        with ThreadPoolExecutor(1) as executor:
            with pause_timeouts():
                task = executor.submit(wait_until, lambda: False, "a result", 0.1)
                self.assertFalse(wait([task], timeout=0.5).done)
            self.assertIsInstance(task.exception(), TimeoutError)

    def test_pausing_thread_keeps_its_timeout(self):
        with pause_timeouts(), self.assertRaises(TimeoutError):
            wait_until(lambda: False, "a result", 0.1)

    def test_zero_timeout_expires_during_pause(self):
        with ThreadPoolExecutor(1) as executor, pause_timeouts():
            task = executor.submit(wait_until, lambda: False, "a result", 0)
            self.assertIsInstance(task.exception(timeout=30), TimeoutError)
