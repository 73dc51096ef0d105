"""Documented restarts and shrinks lose no record of kafkajs or kafka-python 2.0.2."""

import collections
import json
import time

from harness import network
from harness.drivers import start_kafkajs, start_python
from harness.librdkafka import read_partitions
from harness.promise import check_equal, mark_slow
from harness.support import check_condition, log_event, wait_until

# The last part of a mode is the interval between calls, in milliseconds.
AWAITED_MODES = ["awaited_100", "awaited_1000", "awaited_keyless_700", "awaited_single_100"]
ALL_MODES = [*AWAITED_MODES, "explicit_5", "keyless_5", "queued_20", "triple_10", "gzip_510"]


def check_producers(cluster, modes, run_operation):
    paths = [cluster.directory / mode for mode in modes]
    producers = [
        start_kafkajs(
            "kafkajs_concurrent_producer.js",
            cluster.get_bootstrap(),
            path.name,
            path.name.split("_")[-1],
            stdout=path.open("w"),
            stderr=path.with_suffix(".log").open("w"),
        )
        for path in paths
    ]
    settings = json.dumps({"retries": 1000, "max_in_flight_requests_per_connection": 1})
    arguments = "pipelining_producer.py", cluster.get_bootstrap(), settings
    python_producer = start_python(*arguments, interpreter="/usr/bin/python3")
    wait_until("all have sent", lambda: all(path.stat().st_size for path in paths), 30)
    run_operation()
    for producer in producers:
        producer.communicate("", 90)
    results = python_producer.read_remaining_lines(60)
    messages = list(read_partitions(cluster, "auth", range(8), 30))
    end_count = len({message.partition() for message in messages if message.error()})
    check_condition(end_count == 8, f"A read is incomplete: end_count={end_count}")
    stored = collections.Counter(message.value() for message in messages if not message.error())
    acknowledged = {path.name: path.read_bytes().split() for path in paths}
    acknowledged["python"] = [b"%d" % i for i, result in enumerate(results) if result == "ok"]
    log_event(f"python_results={collections.Counter(results)}")
    missing_counts = {}
    for mode, values in acknowledged.items():
        missing = [value for value in values if not stored[value]]
        duplicate_count = sum(stored[value] > 1 for value in values)
        log_event(f"{mode=} acknowledged_count={len(values)} {duplicate_count=} {missing[:4]=}")
        if missing:
            missing_counts[mode] = len(missing)
    check_equal(missing_counts, {})


def initialize_cluster(cluster, node_count, group_count):
    cluster.initialize(node_count, group_count)
    cluster.create_topic("auth", 8)
    cluster.wait_for_distinct_leaders()


@mark_slow
def test_rolling_restart(cluster):
    """The control run has no maintenance."""

    def restart_nodes():
        for node_id in (1, 2, 3) * 2:
            if not cluster.is_control:
                cluster.run_command(f"node maintenance start {node_id} --wait")
            time.sleep(1)
            cluster.stop_nodes([node_id])
            cluster.start_nodes([node_id])
            if not cluster.is_control:
                cluster.run_command(f"node maintenance stop {node_id} --wait")
            cluster.wait_until_healthy()
            cluster.wait_for_distinct_leaders()

    initialize_cluster(cluster, 3, 3)
    check_producers(cluster, ALL_MODES, restart_nodes)


@mark_slow
def test_power_off_in_maintenance(cluster):
    """A node loses power after 5 s in maintenance. In a control run it first gets SIGTERM."""

    def power_off_node():
        cluster.run_command("node maintenance start 3 --wait")
        time.sleep(5)
        if cluster.is_control:
            cluster.stop_nodes([3])
        cluster.cut_links([3], [1, 2, network.CLIENT_ID])
        cluster.kill_nodes([3])
        time.sleep(4)
        network.set_rules([])
        cluster.start_nodes([3])
        time.sleep(6)

    initialize_cluster(cluster, 3, 3)
    check_producers(cluster, AWAITED_MODES, power_off_node)


@mark_slow
def test_shrink(cluster):
    """Three nodes are retired, and get SIGTERM at once. A control run stops none."""

    def shrink_cluster():
        cluster.run_command("resize --groups 1 --retire-nodes 4 5 6 --yes --wait")
        if not cluster.is_control:
            cluster.stop_nodes([4, 5, 6])
        time.sleep(4)

    initialize_cluster(cluster, 6, 2)
    check_producers(cluster, ALL_MODES, shrink_cluster)
