"""After `user delete` has exited with 0, the user appends through no node."""

import contextlib
import threading
import time

import pytest

from harness import users, wire
from harness.promise import check_equal
from harness.support import log_event, start_thread

THREAD_COUNT = 4
BATCH = wire.encode_batch([b"former"], -1, is_kafkajs=True)
APPEND = wire.PRODUCE, 7, wire.encode_produce("auth", [0], BATCH)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_deleted_user(cluster, fault):
    """Node 4 fails, is retired, misses the deletion, and returns. The user retries as kafkajs does.

    In a control run, the user begins only after the node has reached the cluster.
    """

    def repeat_append():
        while not stop_requested.wait(0.02):
            with contextlib.suppress(OSError), wire.KafkaConnection(node, 9, context) as connection:
                connection.send_request(*APPEND)
                log_event(f"error_code, offset={connection.read_produce_response('auth')}")

    cluster.enable_tls()
    cluster.initialize(3, 1)
    cluster.add_nodes([4])
    cluster.create_topic("auth")
    context = users.create_certified_user(cluster, "former", "write", "auth")
    node, stop_requested = cluster.nodes[4], threading.Event()
    open_connection = wire.KafkaConnection(node, 9, context)
    open_connection.call_api(wire.API_VERSIONS, 0, b"")
    if fault == "kill":
        cluster.kill_nodes([4])
    else:
        node.pause_process()
    cluster.run_command("node retire 4 --wait --yes", node_ids=[1])
    cluster.run_command("user delete former --yes", node_ids=[1])
    threads = []
    if not cluster.is_control:
        threads = [start_thread(repeat_append) for _ in range(THREAD_COUNT)]
        with contextlib.suppress(OSError):
            open_connection.send_request(*APPEND)
    if fault == "kill":
        cluster.start_nodes([4])
    else:
        node.resume_process()
    time.sleep(3)
    threads = threads or [start_thread(repeat_append) for _ in range(THREAD_COUNT)]
    time.sleep(3)
    stop_requested.set()
    for thread in threads:
        thread.join()
    check_equal(f"stored_count={cluster.count_records('auth', [1])}", "stored_count=0")
