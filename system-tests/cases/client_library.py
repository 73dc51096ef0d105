"""The client library finds a serving node, notices a deletion, and keeps its timeouts."""

import time

from harness.drivers import start_client_library
from harness.promise import check_equal, mark_slow
from harness.support import poll_until


@mark_slow
def test_metadata_of_cut_off_nodes(cluster):
    """The leader and two spare nodes are cut off from the other two, but not from 50 clients."""
    cluster.initialize(5, 1)
    cluster.create_topic("auth")
    clients = start_client_library("IdleClients.java", cluster.get_bootstrap(), 50, 45)
    clients.read_line()
    time.sleep(7)
    cluster.cut_links([cluster.get_leader().node_id] + ([] if cluster.is_control else [4, 5]))
    # The clients are idle during the election, so none of their requests meets a silent node.
    time.sleep(3)
    clients.write_line()
    check_equal(f"stalled_count={clients.read_line()}", "stalled_count=0")


def test_reader_of_deleted_topic(cluster):
    """Five topics with a reader of partition 3 are replaced by ones with a single partition."""
    cluster.initialize(3, 1)
    readers = []
    for topic in ("a", "b", "c", "d", "e"):
        cluster.create_topic(topic, 4)
        cluster.run_command(f"append {topic}:3", input_text="first\n")
        readers.append(cluster.start_command(f"read {topic}:3 --follow"))
        readers[-1].stdout.readline()
        time.sleep(1)
        cluster.require_admin("/v1/topics/delete", {"name": topic})
        cluster.create_topic(topic, 4 if cluster.is_control else 1)
    poll_until(lambda: all(reader.poll() is not None for reader in readers), 45)
    check_equal([reader.poll() for reader in readers], [1] * 5)


def test_operation_timeout(cluster):
    """Two of three voters are paused for 36 s. Only appends that are 30 s old may fail."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    followers = cluster.list_followers()
    client = start_client_library("EarlyTimeout.java", cluster.get_bootstrap(), "auth", 42)
    client.read_line()
    time.sleep(1)
    for node in followers:
        node.pause_process()
    time.sleep(20 if cluster.is_control else 36)
    for node in followers:
        node.resume_process()
    results = map(str.split, client.read_remaining_lines(90))
    early_count = sum(kind != "Acknowledged" and int(millis) < 29_000 for kind, millis in results)
    check_equal(f"{early_count=}", "early_count=0")
