"""The Metadata of a proxy does not change the partition to which a Java producer hashes a key."""

import collections
import contextlib
import os
import time

import pytest

from cases.failovers import CONNECTION_COUNT
from harness import wire
from harness.drivers import DRIVER_DIRECTORY, JAVA_OPTIONS, Driver
from harness.librdkafka import read_partitions
from harness.promise import check_equal
from harness.support import log_event, wait_until

PARTITION_COUNT = 6
PRODUCER_COUNT = 30


def kill_leader(cluster):
    cluster.kill_nodes([cluster.get_leader(1).node_id])


def transfer_leadership(cluster):
    cluster.run_command(f"node maintenance start {cluster.get_leader(1).node_id}")


@pytest.mark.parametrize(
    ("class_path_variable", "change_leader"),
    [("KAFKA_CLASS_PATH", kill_leader), ("JAVA_3_CLASS_PATH", transfer_leadership)],
    ids=["java_4_after_kill", "java_3_after_transfer"],
)
def test_keys_of_expired_topic(cluster, class_path_variable, change_leader):
    """Idle connections stand for other clients. A control run has none, and so has no proxies."""
    for node_id in (1, 2, 3):
        cluster.get_node(node_id).flags["max-connections"] = 2 * CONNECTION_COUNT
    cluster.initialize(3, 3)
    cluster.wait_for_distinct_leaders()
    for topic in ("auth", "cards"):
        cluster.create_topic(topic, PARTITION_COUNT)
    path = cluster.directory / "producers.out"
    with contextlib.ExitStack() as connections:
        for node in cluster.list_followers(1):
            for _ in range(0 if cluster.is_control else CONNECTION_COUNT):
                connections.enter_context(wire.KafkaConnection(node))
        driver = Driver(
            *(f"{os.environ['JAVA_HOME']}/bin/java", *JAVA_OPTIONS),
            *("-cp", os.environ[class_path_variable], DRIVER_DIRECTORY / "KeyedProducers.java"),
            *(cluster.get_bootstrap(), PRODUCER_COUNT, PARTITION_COUNT),
            stdout=path.open("w"),
            stderr=path.with_suffix(".log").open("w"),
        )
        wait_until("300 records are stored", lambda: path.read_text().count("\n") > 300, 90)
        change_leader(cluster)
        time.sleep(22)
        driver.kill()
    results = [line.split() for line in path.read_text().split("\n")[:-1]]
    misrouted = [fields for fields in results if fields[1] != fields[2]]
    log_event(f"acknowledged_count={len(results)} misrouted_count={len(misrouted)} {misrouted[:4]}")
    partitions_by_key = collections.defaultdict(set)
    for message in read_partitions(cluster, "cards", range(PARTITION_COUNT), 30):
        if not message.error():
            partitions_by_key[message.key().decode()].add(message.partition())
    check_equal({key: indexes for key, indexes in partitions_by_key.items() if len(indexes) > 1}, {})
