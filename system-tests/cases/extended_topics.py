"""kafkajs reports no record as sent that it has omitted for an outdated partition count."""

import json

import pytest

from harness.drivers import start_kafkajs
from harness.promise import check_equal, mark_ci, mark_expected_failure
from harness.support import check_condition


def check_calls_after_extension(cluster, calls, settings):
    """The producer has sent to the only partition. A control run extends the topic before that."""

    def send_calls(line):
        producer.write_line(line)
        return json.loads(producer.read_line())

    cluster.initialize(3, 1)
    cluster.create_topic("auth", 2 if cluster.is_control else 1)
    producer = start_kafkajs(
        "kafkajs_partition_producer.js", cluster.get_bootstrap(), json.dumps(settings)
    )
    check_condition(send_calls("0") == [0], "The first call has failed")
    if not cluster.is_control:
        cluster.run_command("topic extend auth --partitions 2")
    sent = [0, *send_calls(calls)]
    check_condition(1 in sent, "No call has succeeded")
    end_offsets = [partition["end_offset"] for partition in cluster.list_partitions("auth")]
    check_equal(end_offsets, [sent.count(0), sent.count(1)])


@mark_ci
@pytest.mark.parametrize("is_idempotent", [False, True])
def test_calls_for_old_and_new_partition(cluster, is_idempotent):
    check_calls_after_extension(cluster, " ".join(["0,1"] * 20), {"idempotent": is_idempotent})


@mark_expected_failure
def test_call_for_new_partition_alone(cluster):
    check_calls_after_extension(cluster, "1", {})
