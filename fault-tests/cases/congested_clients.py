"""librdkafka producers make progress again after the congestion of a link."""

import json
import sys

from harness import network
from harness.drivers import DRIVER_DIRECTORY, Driver
from harness.librdkafka import FAILOVER_SETTINGS
from harness.promise import check_promise, mark_slow


def start_producers(cluster, rate, duration_seconds):
    """Starts 100 producers, with a partition each and records of 2,000 bytes."""
    program = DRIVER_DIRECTORY / "paced_producers.py"
    settings = json.dumps(FAILOVER_SETTINGS | {"linger.ms": 0})
    arguments = 100, 100, 2000, rate, duration_seconds, settings
    return Driver(sys.executable, "-I", program, cluster.get_bootstrap(), *arguments)


def count_acknowledgments(producers, seconds):
    return sum(json.loads(producers.read_line())["acknowledged"] for _ in range(seconds))


@mark_slow
def test_librdkafka_after_surge(cluster):
    """Producers with the documented settings use half the capacity of the links.

    Others overload them for 10 s, except in a control run.
    """
    cluster.initialize(3, 1)
    cluster.create_topic("auth", 100)
    producers = start_producers(cluster, 1250, 200)
    count_acknowledgments(producers, 6)
    for node_id in cluster.nodes:
        network.cap_link(node_id, 100)
    count_acknowledgments(producers, 6)
    if not cluster.is_control:
        start_producers(cluster, 3750, 10)
    count_acknowledgments(producers, 50)
    rate = count_acknowledgments(producers, 20) // 20
    check_promise(rate > 1100, "1,250 appends/s from 40 s after the surge", f"{rate=}")
