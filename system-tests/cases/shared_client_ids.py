"""Producers that share a machine and a client ID do not affect each other."""

import collections
import json
import time

from harness.drivers import start_python
from harness.promise import check_equal, mark_expected_failure
from harness.support import wait_until


def start_producer(cluster, settings):
    arguments = "pipelining_producer.py", cluster.get_bootstrap(), json.dumps(settings)
    return start_python(*arguments, interpreter="/usr/bin/python3")


@mark_expected_failure
def test_second_kafka_python_process_after_move(cluster):
    """Two processes of kafka-python 2.0.2 have all defaults, and so one client ID. The second
    starts after one move. In a control it has another client ID."""
    cluster.initialize(3, 2)
    cluster.create_topic("auth", 4)
    cluster.wait_for_distinct_leaders()
    first = start_producer(cluster, {})
    wait_until("the producer appends", lambda: cluster.count_records("auth") > 500, 30)
    group_id = cluster.list_partitions("auth")[0]["group"]
    cluster.run_command(f"move auth:0 --to-group {3 - group_id} --wait")
    time.sleep(2)
    second = start_producer(cluster, {"client_id": "other"} if cluster.is_control else {})
    time.sleep(4)
    results = first.read_remaining_lines(60) + second.read_remaining_lines(60)
    check_equal(dict(collections.Counter(result for result in results if result != "ok")), {})
