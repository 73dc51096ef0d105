"""Metadata in a node's first seconds, and commands that follow each other closely."""

import itertools
import time

from cases.topic_barriers import get_partition_count
from harness.drivers import Driver, build_go_program, start_kafkajs, start_python
from harness.librdkafka import RecordingProducer
from harness.promise import check_equal, check_no_exit, mark_slow
from harness.support import log_event, poll_until, start_thread


@mark_slow
def test_clients_at_start(cluster):
    """New clients use a node that joins, restarts with all others, or has no catalog."""

    def start_with_clients(phase, node_ids):
        def record_counts():
            while time.monotonic() < start_time + 4:
                counts.append((get_partition_count(node), round(time.monotonic() - start_time, 2)))
                time.sleep(0.02)

        node, counts = cluster.get_node(node_ids[0]), []
        address = node.get_address("kafka")
        kafkajs = start_kafkajs("kafkajs_send.js", address, "auth", 0)
        kafkajs.read_line()
        for node_id in node_ids:
            cluster.start_node(node_id)
        node.wait_until_live()
        start_time = time.monotonic()
        thread = start_thread(record_counts)
        kafkajs.write_line()
        drivers = {"success": kafkajs, "error=<nil>": Driver(sarama, address, "auth", "2.1.0")}
        drivers[""] = start_python("bootstrap_client.py", address, "producer")
        for expected, driver in drivers.items():
            line = driver.read_line()
            log_event(f"{phase}: {line[:120]} after {time.monotonic() - start_time:.1f} s")
            if expected not in line:
                failures.append(f"{phase}: {line}")
            driver.kill()
        thread.join()
        changes = [next(group) for _, group in itertools.groupby(counts, lambda entry: entry[0])]
        log_event(f"{phase}: {changes=}")
        if changes[-1][0] != 2:
            failures.append(f"{phase}: {changes=}")

    failures = []
    sarama = build_go_program(cluster, "sarama_listed_settings.go")
    cluster.create_separate_partition()
    cluster.run_command("move auth:0 auth:1 --to-group 2 --wait")
    producer = RecordingProducer(cluster, "auth")
    producer.start_load(50)
    start_with_clients("join", [7])
    for node_ids in ([7, 1, 2, 3, 4, 5, 6], [4, 1, 2, 3, 5, 6, 7]):
        cluster.kill_nodes(node_ids)
        start_with_clients(f"full restart at {node_ids[0]}", node_ids)
    cluster.kill_nodes([1, 2, 3])
    for node_ids in ([4], [7], [5, 4, 6, 7], [7, 4, 5, 6]):
        cluster.kill_nodes(node_ids)
        start_with_clients(f"{node_ids} without the catalog", node_ids)
    cluster.add_nodes([1, 2, 3])
    producer.stop_load()
    check_no_exit(cluster)
    check_equal(failures + producer.find_violations(10, True), [])


@mark_slow
def test_cancellation_after_changes(cluster):
    """A cancellation follows a pause or an election at once, or runs beside others."""

    def cancel_operation(operation_id, node_id):
        reply = cluster.nodes[node_id].call_admin(f"/v1/operations/{operation_id}/cancel", {})
        states.append(reply[1].get("state", reply))

    def submit_move():
        return cluster.submit_operation(type="move", partitions=["auth:0", "auth:1"], to_group=2)

    states = []
    cluster.initialize(4, 2)
    cluster.create_topic("auth", 16)
    for command in ("maintenance start 2", "maintenance stop 2", "scrub 2"):
        start_time = time.monotonic()
        cluster.run_command(f"node {command} --wait")
        log_event(f"duration_seconds={time.monotonic() - start_time:.1f}")
    resize_id = cluster.submit_operation(type="resize", groups=3)
    cluster.require_admin(f"/v1/operations/{resize_id}/pause", {})
    for index in range(20):
        move_id = submit_move()
        cluster.require_admin(f"/v1/operations/{move_id}/pause", {})
        node_ids = [1, 2, 3, 4] if index % 3 == 0 else [1 + index % 4]
        for thread in [start_thread(cancel_operation, move_id, node_id) for node_id in node_ids]:
            thread.join()
    for node_ids in ([cluster.get_status()["catalog"]["leader"]], [1, 2, 3, 4]):
        move_id = submit_move()
        cluster.kill_nodes(node_ids)
        cluster.start_nodes(node_ids)
        cluster.try_command(f"operation cancel {move_id}")
        states.append(cluster.get_operation(move_id).get("state"))
        cluster.wait_until_healthy()
    cancel_operation(resize_id, 1)
    cluster.wait_until_healthy()
    cluster.run_command("node maintenance start 4 --wait")
    cluster.stop_nodes([4])
    command = cluster.start_command("node maintenance stop 4 --wait")
    time.sleep(4)
    check_equal(command.poll(), None)
    cluster.start_nodes([4])
    poll_until(lambda: command.poll() is not None, 15)
    check_equal((command.poll(), [state for state in states if state != "cancelled"]), (0, []))
