"""An idempotent kafkajs producer stores each record once, and continues after an error."""

import collections
import time

from harness import network, wire
from harness.drivers import start_kafkajs
from harness.promise import check_equal, mark_expected_failure
from harness.support import check_condition, wait_until

PARTITION_COUNT = 8


@mark_expected_failure
def test_records_without_keys_after_kill(cluster):
    """Four producers await calls of five records, which have keys only in a control. Each node is
    killed once."""
    cluster.initialize(3, 3)
    cluster.create_topic("auth", PARTITION_COUNT)
    paths = [cluster.directory / f"producer_{index}" for index in range(4)]
    mode = "keyed" if cluster.is_control else "keyless"
    producers = [
        start_kafkajs(
            "kafkajs_keyless_producer.js",
            *(cluster.get_bootstrap(), path.name, 5, mode),
            stdout=path.open("w"),
        )
        for path in paths
    ]
    wait_until("all have sent", lambda: all(path.stat().st_size for path in paths), 30)
    for node_id in (1, 2, 3):
        cluster.kill_nodes([node_id])
        time.sleep(2)
        cluster.add_nodes([node_id])
    time.sleep(5)
    for producer in producers:
        producer.communicate("", 90)
    stored_counts = collections.Counter(
        value
        for index in range(PARTITION_COUNT)
        for value in wire.read_values(cluster, index).values()
    )
    last_results = {
        line.split()[0] for path in paths for line in path.read_text().splitlines()[-100:]
    }
    duplicate_count = stored_counts.total() - len(stored_counts)
    check_equal(f"{duplicate_count=} {last_results=}", "duplicate_count=0 last_results={'ok'}")


def test_calls_after_oversized_record(cluster):
    """One call has a valid record for partition 0 and one of 2 MB for partition 1. In a control
    that one has 2 kB. Five calls for partition 0 follow, and nothing fails."""
    cluster.initialize(3, 2)
    cluster.create_topic("auth", 2)
    value_bytes = 2000 if cluster.is_control else 2_000_000
    producer = start_kafkajs("kafkajs_partial_call.js", cluster.get_bootstrap(), value_bytes)
    check_equal(producer.read_remaining_lines(90)[1:], ["ok"] * 5)


def check_concurrent_calls(cluster, round_count, disrupt_node):
    """Eight producers start a call for seven explicit partitions every 10 ms. In a control each
    awaits its calls."""
    cluster.initialize(3, 3)
    cluster.create_topic("auth", PARTITION_COUNT)
    cluster.wait_for_distinct_leaders()
    mode = "idempotent_awaited" if cluster.is_control else "idempotent"
    paths = [cluster.directory / f"{mode}_{index}" for index in range(8)]
    producers = [
        start_kafkajs(
            "kafkajs_concurrent_producer.js",
            *(cluster.get_bootstrap(), path.name, 10),
            stdout=path.open("w"),
            stderr=path.with_suffix(".log").open("w"),
        )
        for path in paths
    ]
    wait_until("all have sent", lambda: all(path.stat().st_size for path in paths), 30)
    for node_id in (1, 2, 3) * round_count:
        disrupt_node(node_id)
    time.sleep(5)
    sizes_by_path = {path: path.stat().st_size for path in paths}
    time.sleep(10)
    stalled_count = sum(path.stat().st_size == size for path, size in sizes_by_path.items())
    for producer in producers:
        producer.communicate("", 90)
    check_equal(f"{stalled_count=}", "stalled_count=0")


@mark_expected_failure
def test_concurrent_calls_after_maintenance(cluster):
    def cycle_maintenance(node_id):
        cluster.run_command(f"node maintenance start {node_id} --wait")
        cluster.run_command(f"node maintenance stop {node_id} --wait")
        cluster.wait_for_distinct_leaders()

    check_concurrent_calls(cluster, 3, cycle_maintenance)


@mark_expected_failure
def test_concurrent_calls_after_kill(cluster):
    def restart_node(node_id):
        cluster.kill_nodes([node_id])
        time.sleep(2)
        cluster.add_nodes([node_id])

    check_concurrent_calls(cluster, 1, restart_node)


def test_calls_after_recreation(cluster):
    """The producer has appended to the deleted partition, or in a control to another one."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth", 2)
    producer = start_kafkajs("kafkajs_line_producer.js", cluster.get_bootstrap())
    producer.write_line(1 if cluster.is_control else 0)
    check_condition(producer.read_line() == "ok", "The call before the deletion has failed")
    cluster.run_command("topic delete auth --yes")
    cluster.create_topic("auth", 2)
    for _ in range(6):
        producer.write_line(0)
    check_equal(producer.read_remaining_lines(90), ["ok"] * 6)


@mark_expected_failure
def test_awaited_calls_after_outage(cluster):
    """All nodes fail until a call has given up. Its record is stored, except in a control run."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    leader_id = cluster.get_leader().node_id
    producer = start_kafkajs("kafkajs_line_producer.js", cluster.get_bootstrap([leader_id]))
    producer.write_line(0)
    check_condition(producer.read_line() == "ok", "The call before the outage has failed")
    # The followers store the record, and their answers do not reach the leader.
    network.set_rules([network.create_drop_rule({1, 2, 3} - {leader_id}, [leader_id])])
    if not cluster.is_control:
        producer.write_line(0)
        time.sleep(0.2)
    cluster.kill_nodes([1, 2, 3])
    network.set_rules([])
    if cluster.is_control:
        producer.write_line(0)
    check_condition(producer.read_line() != "ok", "The call in the outage has succeeded")
    cluster.add_nodes([1, 2, 3])
    cluster.wait_until_healthy()
    for _ in range(3):
        producer.write_line(0)
    check_equal(producer.read_remaining_lines(90), ["ok"] * 3)
