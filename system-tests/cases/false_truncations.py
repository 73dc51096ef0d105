"""A librdkafka consumer reports no truncation and repeats no record while its log is intact."""

import json
import time

from harness.drivers import start_python
from harness.librdkafka import FAILOVER_SETTINGS, RecordingProducer
from harness.promise import check_equal
from harness.support import check_condition, log_event

PARTITION_COUNT = 400
# A Fetch then crosses the update of the leader epoch, and a refresh the epoch's validation.
RACE_SETTINGS = {"fetch.error.backoff.ms": 0, "topic.metadata.refresh.interval.ms": 100}


def test_new_epoch_at_same_node(cluster):
    """Partitions move between two groups that one node leads, except in a control."""
    cluster.initialize(1, 2)
    cluster.create_topic("auth", PARTITION_COUNT)
    producer = RecordingProducer(
        cluster, "auth", range(PARTITION_COUNT), settings=FAILOVER_SETTINGS
    ).start_load(3000)
    consumers = [
        start_python(
            "validating_consumer.py",
            *(cluster.get_bootstrap(), PARTITION_COUNT),
            json.dumps(RACE_SETTINGS | {"auto.offset.reset": policy}),
        )
        for policy in ("error", "error", "earliest", "earliest")
    ]
    for consumer in consumers:
        consumer.read_line()
    partitions = " ".join(f"auth:{index}" for index in range(PARTITION_COUNT))
    for group_id in (1, 2, 1, 2, 1):
        if not cluster.is_control:
            cluster.run_command(f"move {partitions} --to-group {group_id} --wait")
        time.sleep(2)
    producer.stop_load()
    violations = [consumer.read_remaining_lines(30) for consumer in consumers]
    log_event(f"first_violations={[lines[:1] for lines in violations]}")
    check_condition(not producer.find_violations(), "The log differs from the acknowledgments")
    check_equal([len(lines) for lines in violations], [0] * len(consumers))
