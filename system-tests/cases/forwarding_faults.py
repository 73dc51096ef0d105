"""The clients whose requests are forwarded get only right answers during random faults."""

import collections
import itertools
import random
import signal
import time

import pytest

from cases.forwarded_appends import move_partition
from cases.forwarded_reads import start_consumer
from harness import faults, network, wire
from harness.drivers import start_kafkajs, start_python
from harness.promise import check_equal, check_no_exit, mark_slow
from harness.support import log_event, poll_until, wait_until

NODE_IDS = [1, 2, 3, 4]
PARTITION_COUNT = 6
MODES = ("plain_1", "plain_2", "plain_3", "plain_4", "awaited", "idempotent_awaited")
FAULT_KINDS = ("move", "stop", "kill", "pause", "link", "isolation", "maintenance")


def inject_fault(cluster, kind, generator):
    node_id, peer_id = generator.sample(NODE_IDS, 2)
    duration_seconds = generator.choice((1, 3, 7))
    log_event(f"fault: {kind=} {node_id=} {duration_seconds=}")
    if kind == "move":
        for partition in (0, generator.randrange(PARTITION_COUNT), 0):
            group_id = cluster.list_partitions("auth")[partition]["group"]
            move_partition(cluster, partition, group_id % 3 + 1)
    elif kind in ("stop", "kill"):
        cluster.stop_nodes([node_id], signal.SIGTERM if kind == "stop" else signal.SIGKILL)
        cluster.start_nodes([node_id])
    elif kind == "pause":
        with faults.pause_node(cluster.nodes[node_id]):
            time.sleep(duration_seconds)
    elif kind == "maintenance":
        cluster.run_command(f"node maintenance start {node_id} --wait")
        cluster.run_command(f"node maintenance stop {node_id}")
    else:
        cluster.cut_links([node_id], [peer_id] if kind == "link" else None)
        time.sleep(duration_seconds)
        network.set_rules([])
    cluster.wait_until_healthy()


def read_records(path):
    """Returns the complete lines as lists of words."""
    return [line.split() for line in path.read_text().split("\n")[:-1]]


def count_kafkajs_violations(path, logs):
    records = read_records(path)
    wrong_records = [
        (topic, partition, offset, value)
        for topic, partition, offset, value in records
        if logs[topic, int(partition)].get(int(offset)) != value.encode()
    ]
    copy_counts = collections.Counter(
        (key, value)
        for key, log in logs.items()
        for value in log.values()
        if value.startswith(f"{path.name}-".encode())
    )
    duplicate_count = copy_counts.total() - len(copy_counts)
    log_event(f"{path.name}: record_count={len(records)} {duplicate_count=} {wrong_records[:7]=}")
    return {
        f"{path.name} wrong_offset": len(wrong_records),
        f"{path.name} lost": sum(
            not copy_counts[(topic, int(partition)), value.encode()]
            for topic, partition, _, value in wrong_records
        ),
        f"{path.name} duplicate": duplicate_count if "idempotent" in path.name else 0,
    }


def count_kafka_python_violations(results, log):
    """The producer has no retries, so no record can be stored twice."""
    log_event(f"kafka-python: results={collections.Counter(results)}")
    numbers = [int(value) for _, value in sorted(log.items()) if value.isdigit()]
    acknowledged = [number for number in numbers if results[number] == "ok"]
    return {
        "kafka-python lost": results.count("ok") - len(set(acknowledged)),
        "kafka-python duplicate": len(numbers) - len(set(numbers)),
        "kafka-python inversion": sum(a > b for a, b in itertools.pairwise(acknowledged)),
    }


@mark_slow
@pytest.mark.parametrize("seed", [1, 2])
def test_clients_in_random_faults(cluster, seed):
    def list_stalled_modes():
        return [path.name for path in paths if path.stat().st_size == sizes[path]]

    def read_consumed_records():
        return {(int(p), int(o), value.encode()) for p, o, value in read_records(consumed_path)}

    cluster.initialize(len(NODE_IDS), 3)
    for topic in ("auth", "other"):
        cluster.create_topic(topic, PARTITION_COUNT)
    paths, bootstrap = [cluster.directory / mode for mode in MODES], cluster.get_bootstrap()
    producers = [
        start_kafkajs(
            "kafkajs_two_topic_producer.js",
            bootstrap,
            path.name,
            stdout=path.open("w"),
            stderr=path.with_suffix(".log").open("w"),
        )
        for path in paths
    ]
    python = start_python("pipelining_producer.py", bootstrap, "{}", interpreter="/usr/bin/python3")
    consumed_path = start_consumer(cluster)
    wait_until("all have sent", lambda: all(path.stat().st_size for path in paths), 30)
    generator = random.Random(seed)
    for kind in generator.sample(FAULT_KINDS * 2, 2 * len(FAULT_KINDS)):
        inject_fault(cluster, kind, generator)
        time.sleep(1)
    sizes = {path: path.stat().st_size for path in paths}
    poll_until(lambda: not list_stalled_modes(), 45)
    violations = collections.Counter(f"{mode} stalled" for mode in list_stalled_modes())
    for producer in producers:
        producer.communicate("", 90)
    results = python.read_remaining_lines(60)
    logs = {
        (topic, partition): wire.read_values(cluster, partition, 120, topic=topic)
        for topic, partition in itertools.product(("auth", "other"), range(PARTITION_COUNT))
    }
    for path in paths:
        violations.update(count_kafkajs_violations(path, logs))
    violations.update(count_kafka_python_violations(results, logs["auth", 0]))
    stored = {(p, *item) for p in range(PARTITION_COUNT) for item in logs["auth", p].items()}
    poll_until(lambda: read_consumed_records() >= stored, 60, 2)
    violations["consumer difference"] = len(read_consumed_records() ^ stored)
    check_no_exit(cluster)
    check_equal(dict(+violations), {})
