"""An operation neither repeats nor reorders the records of producers without idempotence."""

import collections
import contextlib
import itertools
import json
import time

from confluent_kafka import KafkaException

from harness import network, wire
from harness.drivers import start_kafkajs, start_python
from harness.librdkafka import create_producer
from harness.packet_delay import delay_packets
from harness.promise import check_equal, mark_ci, mark_expected_failure, mark_slow
from harness.support import check_condition, log_event, wait_until


def produce_across_moves(cluster, partition_count, move_count, settings, delay_seconds=0):
    """Moves auth:0 every 2 s. Returns the acknowledged numbers in the order of the log."""
    cluster.initialize(3, 2)
    cluster.create_topic("auth", partition_count)
    cluster.wait_for_distinct_leaders()
    if delay_seconds:
        delay_packets([1, 2, 3], delay_seconds)
    arguments = cluster.get_bootstrap(), json.dumps(settings)
    producer = start_python("pipelining_producer.py", *arguments, interpreter="/usr/bin/python3")
    wait_until("the producer appends", lambda: cluster.count_records("auth") > 500, 30)
    for _ in range(move_count):
        group_id = cluster.list_partitions("auth")[0]["group"]
        if not cluster.is_control:
            cluster.run_command(f"move auth:0 --to-group {3 - group_id} --wait")
        time.sleep(2)
    results = producer.read_remaining_lines(60)
    log_event(f"results={collections.Counter(results)}")
    numbers = [int(value) for _, value in sorted(wire.read_values(cluster, 0).items())]
    return [number for number in numbers if results[number] == "ok"]


def test_duplicates_after_move_of_last_partition(cluster):
    """The source's leader leads no partition after the move. The control moves nothing."""
    settings = {"retries": 1000, "max_in_flight_requests_per_connection": 1}
    numbers = produce_across_moves(cluster, 1, 1, settings)
    check_equal(f"duplicate_count={len(numbers) - len(set(numbers))}", "duplicate_count=0")


@mark_slow
def test_order_at_metadata_refresh(cluster):
    """A producer without retries refreshes after each move. Round trips between nodes take 5 ms."""
    numbers = produce_across_moves(cluster, 4, 12, {"metadata_max_age_ms": 1500}, 0.0025)
    inversions = [pair for pair in itertools.pairwise(numbers) if pair[0] >= pair[1]]
    check_equal(inversions, [])


@mark_slow
def test_order_with_configured_api_version(cluster):
    """With this setting, kafka-python sends no ApiVersions, and Produce in version 6."""
    settings = {"metadata_max_age_ms": 1500, "api_version": [2, 0, 2]}
    numbers = produce_across_moves(cluster, 4, 12, settings, 0.0025)
    check_equal([pair for pair in itertools.pairwise(numbers) if pair[0] >= pair[1]], [])


def check_no_record_fails(cluster, move_count):
    """All settings are defaults. The control moves nothing."""
    numbers = produce_across_moves(cluster, 4, move_count, {})
    check_equal(sorted(set(range(numbers[-1])) - set(numbers)), [])
    check_equal(f"ordered={numbers == sorted(set(numbers))}", "ordered=True")


@mark_ci
def test_move_fails_no_record_without_retries(cluster):
    check_no_record_fails(cluster, 1)


@mark_expected_failure
def test_second_move_fails_no_record(cluster):
    """The client has not refreshed its metadata when the partition moves to a third leader."""
    cluster.initialize(3, 3)
    cluster.create_topic("auth", 3)
    cluster.wait_for_distinct_leaders()
    arguments = "pipelining_producer.py", cluster.get_bootstrap(), "{}"
    producer = start_python(*arguments, interpreter="/usr/bin/python3")
    wait_until("the producer appends", lambda: cluster.count_records("auth") > 500, 30)
    group_ids = sorted({1, 2, 3} - {cluster.list_partitions("auth")[0]["group"]})
    for group_id in group_ids[: 1 if cluster.is_control else 2]:
        cluster.run_command(f"move auth:0 --to-group {group_id} --wait")
        time.sleep(2)
    check_equal(set(producer.read_remaining_lines(60)), {"ok"})


@mark_expected_failure
def test_request_that_crosses_refresh(cluster):
    """A request to the previous leader is delayed until librdkafka has refreshed its metadata, and
    has sent the next record. In a control run the producer is idempotent."""

    def find_leader_id():
        # librdkafka asks the node to which it has sent its latest request.
        producer.produce("auth", "other", partition=1)
        with contextlib.suppress(KafkaException):
            return producer.list_topics("auth", 1).topics["auth"].partitions[0].leader

    cluster.initialize(3, 2)
    cluster.create_topic("auth", 2)
    cluster.wait_for_distinct_leaders()
    group_id = cluster.list_partitions("auth")[0]["group"]
    previous_id = cluster.get_leader(group_id).node_id
    current_id = cluster.get_leader(3 - group_id).node_id
    settings = {"enable.idempotence": cluster.is_control, "enable.sparse.connections": False}
    producer = create_producer(cluster, settings | {"max.in.flight": 1})
    producer.produce("auth", "0", partition=0)
    check_condition(not producer.flush(30), "The first append has timed out")
    cluster.run_command(f"move auth:0 --to-group {3 - group_id} --wait")
    network.set_rules([network.create_drop_rule([network.CLIENT_ID], [previous_id])])
    producer.produce("auth", "1", partition=0)
    producer.flush(0.5)
    wait_until(f"the producer knows node {current_id}", lambda: find_leader_id() == current_id, 20)
    producer.produce("auth", "2", partition=0)
    producer.flush(2)
    network.set_rules([])
    check_condition(not producer.flush(60), "The appends have timed out")
    check_equal(list(wire.read_values(cluster, 0).values()), [b"0", b"1", b"2"])


def check_kafkajs_duplicates(cluster, command):
    """Each call has one partition. The command names the leader, or in a control a follower."""
    cluster.initialize(3, 1)
    cluster.add_nodes([4])
    cluster.create_topic("auth", 8)
    producer = start_kafkajs("kafkajs_batch_producer.js", cluster.get_bootstrap(), "single", 200)
    wait_until("the producer appends", lambda: cluster.count_records("auth") > 40, 30)
    node = cluster.list_followers()[0] if cluster.is_control else cluster.get_leader()
    cluster.run_command(command.format(node.node_id))
    time.sleep(3)
    producer.read_remaining_lines(60)
    values = [value for index in range(8) for value in wire.read_values(cluster, index).values()]
    check_equal(f"duplicate_count={len(values) - len(set(values))}", "duplicate_count=0")


def test_kafkajs_duplicates_in_maintenance(cluster):
    check_kafkajs_duplicates(cluster, "node maintenance start {} --wait")


@mark_ci
def test_kafkajs_duplicates_in_retirement(cluster):
    check_kafkajs_duplicates(cluster, "node replace {} --with 4 --yes --wait")
