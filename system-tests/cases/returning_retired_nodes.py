"""After `user delete` has exited with 0, the user appends and reads through no node."""

import contextlib
import struct
import threading
import time

import pytest

from harness import users, wire
from harness.promise import check_equal
from harness.support import check_condition, start_thread

THREAD_COUNT = 4
BATCH = wire.encode_batch([b"former"], -1, is_kafkajs=True)
APPEND = wire.PRODUCE, 7, wire.encode_produce("auth", [0], BATCH)
FETCH_HEADER = struct.pack(">iiiibii", -1, 200, 1, 1 << 20, 0, 0, -1)
FETCH_TOPICS = wire.encode_topic("auth", [struct.pack(">iqqi", 0, 0, -1, 1 << 20)])
FETCH = wire.FETCH, 7, FETCH_HEADER + FETCH_TOPICS + struct.pack(">i", 0)


def repeat_request(cluster, fault, permission, request):
    """Node 4 fails, is retired, misses the deletion, and returns. The user retries as kafkajs does.
    Returns the responses.

    In a control run, the user begins only after the node has reached the cluster.
    """

    def send_requests():
        while not stop_requested.wait(0.02):
            with contextlib.suppress(OSError), wire.KafkaConnection(node, 9, context) as connection:
                responses.append(connection.call_api(*request))

    cluster.enable_tls()
    cluster.initialize(3, 1)
    cluster.add_nodes([4])
    cluster.create_topic("auth")
    context = users.create_certified_user(cluster, "former", permission, "auth")
    if permission == "read":
        writer_context = users.create_certified_user(cluster, "writer", "write", "auth")
        with wire.KafkaConnection(cluster.nodes[1], 9, writer_context) as connection:
            connection.call_api(*APPEND)
        check_condition(cluster.count_records("auth") == 1, "The record is not stored")
    node, stop_requested, responses = cluster.nodes[4], threading.Event(), []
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
        threads = [start_thread(send_requests) for _ in range(THREAD_COUNT)]
        with contextlib.suppress(OSError):
            open_connection.send_request(*request)
    if fault == "kill":
        cluster.start_nodes([4])
    else:
        node.resume_process()
    time.sleep(3)
    threads = threads or [start_thread(send_requests) for _ in range(THREAD_COUNT)]
    time.sleep(3)
    stop_requested.set()
    for thread in threads:
        thread.join()
    with contextlib.suppress(OSError):
        responses.append(open_connection.read_response())
    return responses


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_deleted_user(cluster, fault):
    repeat_request(cluster, fault, "write", APPEND)
    check_equal(f"stored_count={cluster.count_records('auth', [1])}", "stored_count=0")


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_deleted_reader(cluster, fault):
    responses = repeat_request(cluster, fault, "read", FETCH)
    check_equal(f"read_count={sum(b'former' in body for body in responses)}", "read_count=0")
