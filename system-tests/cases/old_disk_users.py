"""A deleted user appends and reads through no node that has started from an old data directory."""

import contextlib
import threading
import time

from cases.returning_retired_nodes import APPEND, FETCH, THREAD_COUNT
from harness import faults, users, wire
from harness.promise import check_equal, mark_expected_failure
from harness.support import check_condition, start_thread

RESTART_COUNT = 3


def repeat_requests(cluster, restarts_peers):
    """A follower confirms the deletion, and restarts from an earlier copy. Returns the responses.

    In a control run it keeps its directory.
    """

    def send_requests(request):
        while not stop_requested.wait(0.02):
            with contextlib.suppress(OSError), wire.KafkaConnection(node, 9, context) as connection:
                responses.append(connection.call_api(*request))

    cluster.enable_tls()
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    context = users.create_certified_user(cluster, "former", "read,write", "auth")
    leader_ids = {cluster.get_leader().node_id, cluster.get_status()["catalog"]["leader"]}
    node = next(node for node in cluster.nodes.values() if node.node_id not in leader_ids)
    with wire.KafkaConnection(node, 9, context) as connection:
        connection.call_api(*APPEND)
    check_condition(cluster.count_records("auth") == 1, "The record is not stored")
    with faults.pause_node(node):
        faults.replace_directory(node.directory / "copy", node.data_directory)
    cluster.run_command("user delete former --yes")
    if restarts_peers:
        peer_ids = [node_id for node_id in cluster.nodes if node_id != node.node_id]
        cluster.stop_nodes(peer_ids)
        cluster.start_nodes(peer_ids)
        cluster.wait_until_healthy()
    stop_requested, responses = threading.Event(), []
    threads = [start_thread(send_requests, request) for request in [APPEND, FETCH] * THREAD_COUNT]
    for _ in range(RESTART_COUNT):
        cluster.kill_nodes([node.node_id])
        if not cluster.is_control:
            faults.replace_directory(node.data_directory, node.directory / "copy")
        cluster.start_nodes([node.node_id])
        time.sleep(3)
        cluster.wait_until_healthy()
    stop_requested.set()
    for thread in threads:
        thread.join()
    return responses


def check_no_access(cluster, restarts_peers):
    read_count = sum(b"former" in body for body in repeat_requests(cluster, restarts_peers))
    added_count = cluster.count_records("auth") - 1
    check_equal(f"{added_count=} {read_count=}", "added_count=0 read_count=0")


def test_deleted_user_after_rollback_of_follower(cluster):
    check_no_access(cluster, restarts_peers=False)


@mark_expected_failure
def test_deleted_user_at_restarted_leader(cluster):
    check_no_access(cluster, restarts_peers=True)
