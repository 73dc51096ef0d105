"""What the status page must show."""

from harness.support import check_condition

from . import large_cluster


def expect_texts(browser, selector, expected_texts):
    """Waits until the elements that match selector have expected_texts, in any order."""
    browser.wait_for_texts(selector, lambda texts: sorted(texts) == sorted(expected_texts))


def expect_substring(browser, selector, expected_text):
    browser.wait_for_texts(selector, lambda texts: any(expected_text in text for text in texts))


def check_page_is_self_contained(browser, url):
    foreign_urls = [
        requested
        for requested in browser.requested_urls
        if not requested.startswith((url, "data:", "about:"))
    ]
    check_condition(not foreign_urls, f"The page requested other sites: {foreign_urls}")
    check_condition(not browser.errors, f"The page threw errors: {browser.errors}")


def check_blocked_resize(browser, stopped_node_id, moving_partitions):
    """A shrink from 2 groups to 1 on 3 nodes has handed over, and waits for the stopped voter."""
    move_count = len(moving_partitions)
    expect_texts(browser, "#health", ["Unhealthy"])
    expect_substring(browser, "#warnings li", f"down: {stopped_node_id}")
    expect_substring(browser, "#problems code", "flotilla ")
    expect_texts(browser, "#disks td:first-child", ["n1", "n2"])
    expect_texts(browser, "#consumers", ["No group has committed an offset."])
    expect_texts(browser, ".node.down .node-id", [f"n{stopped_node_id}"])
    expect_texts(browser, ".host h4", ["node-1", "node-2", "node-3"])
    expect_texts(browser, "#placement .leader", ["C", "1", "2"])
    expect_substring(browser, ".operation.running h3", "#1 resize")
    expect_substring(browser, ".operation .note", f"{move_count} of {move_count} partitions moved")
    expect_substring(browser, ".operation .reason", "down")
    expect_texts(browser, "#moves .partition", moving_partitions)
    browser.wait_for_texts("#placement .leader.receiving")
    expect_substring(browser, "#latency .operation-band text", "#1 resize")
    browser.wait_for_texts("#latency path.p99[d^=M]")
    expect_substring(browser, "#latency .tooltip", "appends, p50")


def check_finished_resize(browser):
    expect_texts(browser, ".operation .state", ["succeeded"])
    expect_texts(browser, "#health", ["Healthy"])
    expect_texts(browser, "#moves", ["None."])
    browser.wait_for_texts("#placement .replica", lambda texts: len(texts) == 6)


def check_large_cluster(browser, url):
    """Every node and role is shown within one and a half screens, and users' text stays text."""
    markup = large_cluster.MARKUP
    browser.open_page(url, width=1920, height=1080)
    node_names = [f"n{node_id}" for node_id in range(1, large_cluster.NODE_COUNT + 1)]
    expect_texts(browser, ".node-id", node_names)
    expect_texts(browser, ".zone > h3", ["Zone a", "Zone b", "Zone c"])
    expect_texts(browser, '[data-node="175"] .learner', ["4"])
    expect_texts(browser, '[data-node="170"] .outgoing', ["9"])
    expect_texts(browser, "#placement .leaderless", ["20"] * 3)
    expect_substring(browser, "#warnings li", "No leader: group 20")
    for selector in (".host h4", ".partition", ".operation h3", ".operation-band text"):
        expect_substring(browser, selector, markup)
    for selector in ("#problems p", "#consumers td", "#clients td"):
        expect_substring(browser, selector, markup)
    check_condition(not browser.list_texts("b"), f"{markup} became markup")
    size = browser.evaluate_script("[document.body.scrollWidth, document.body.scrollHeight]")
    check_condition(size[0] <= 1920 and size[1] <= 1620, f"The page is too large: size={size}")

    browser.evaluate_script("document.querySelector('#placement .learner').click()")
    expect_texts(browser, "#placement .replica:not(.dimmed)", ["4"] * 4)
    expect_substring(browser, "#selection", "learners 175")
    check_page_is_self_contained(browser, url)
