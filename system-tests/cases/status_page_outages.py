"""The status page keeps its last problems when its node fails."""

import time

from harness.promise import check_equal
from release.browser import Browser

SURVEY_INTERVAL_SECONDS = 5


def test_problems_after_kill_of_node(cluster):
    cluster.initialize(3, 1)
    cluster.kill_nodes([3])
    with Browser() as browser:
        browser.open_page(f"http://{cluster.nodes[1].get_address('admin')}/")
        browser.wait_for_texts("#problems code")
        cluster.kill_nodes([1])
        browser.wait_for_texts("#health", lambda texts: texts == ["No status"])
        expected_commands = browser.list_texts("#problems code")
        time.sleep(SURVEY_INTERVAL_SECONDS + 1)
        check_equal(browser.list_texts("#problems code") or "no command", expected_commands)
