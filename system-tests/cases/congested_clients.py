"""Stock producers make progress during and after the congestion of a link."""

import json
import sys
import time

from harness import network
from harness.drivers import DRIVER_DIRECTORY, Driver, start_java
from harness.librdkafka import FAILOVER_SETTINGS
from harness.promise import check_promise, mark_slow
from harness.support import start_thread, wait_until

CLIENT_NODE_ID = 9
JAVA_FAILOVER_SETTINGS = """linger.ms=0 retry.backoff.ms=10 retry.backoff.max.ms=100
    reconnect.backoff.ms=10 reconnect.backoff.max.ms=100 request.timeout.ms=1000
    socket.connection.setup.timeout.ms=1000 socket.connection.setup.timeout.max.ms=1000""".split()


def start_producers(cluster, count, rate, duration_seconds, settings, command_prefix=()):
    """Starts `count` librdkafka producers, with a partition each and records of 2,000 bytes."""
    command = sys.executable, "-I", DRIVER_DIRECTORY / "paced_producers.py", cluster.get_bootstrap()
    arguments = count, count, 2000, rate, duration_seconds, json.dumps(settings)
    return Driver(*command_prefix, *command, *arguments)


def count_acknowledgments(producers, seconds):
    return sum(json.loads(producers.read_line())["acknowledged"] for _ in range(seconds))


@mark_slow
def test_librdkafka_after_surge(cluster):
    """Producers with the documented settings use half the capacity of the links.

    Others overload them for 10 s, except in a control run.
    """
    cluster.initialize(3, 1)
    cluster.create_topic("auth", 100)
    settings = FAILOVER_SETTINGS | {"linger.ms": 0}
    producers = start_producers(cluster, 100, 1250, 200, settings)
    count_acknowledgments(producers, 6)
    for node_id in cluster.nodes:
        network.cap_link(node_id, 100)
    count_acknowledgments(producers, 6)
    if not cluster.is_control:
        start_producers(cluster, 100, 3750, 10, settings)
    count_acknowledgments(producers, 50)
    rate = count_acknowledgments(producers, 20) // 20
    check_promise(rate > 1100, "1,250 appends/s from 40 s after the surge", f"{rate=}")


@mark_slow
def test_producers_behind_slow_link(cluster):
    """40 producers at their defaults use half of a link of 20 Mbit/s, which is cut for 20 s.

    A control run has batches of 100 KB.
    """
    cluster.initialize(3, 1)
    cluster.create_topic("auth", 40)
    network.create_namespace(CLIENT_NODE_ID)
    network.cap_link(CLIENT_NODE_ID, 20)
    settings = {"batch.size": 100_000} if cluster.is_control else {}
    prefix = network.get_command_prefix(CLIENT_NODE_ID)
    producers = start_producers(cluster, 40, 600, 300, settings, prefix)
    count_acknowledgments(producers, 8)
    cluster.cut_links([CLIENT_NODE_ID])
    count_acknowledgments(producers, 20)
    network.set_rules([])
    count_acknowledgments(producers, 50)
    rate = count_acknowledgments(producers, 20) // 20
    check_promise(rate > 540, "600 appends/s from 50 s after the outage", f"{rate=}")


@mark_slow
def test_append_beside_backfill(cluster):
    """Five kcat producers fill another topic over links of 100 Mbit/s, except in a control run."""

    def collect_latencies():
        for outcome, millis in map(str.split, producer.stdout):
            if outcome == "acknowledged":
                latencies_millis.append(int(millis))

    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    cluster.create_topic("backfill")
    for node_id in cluster.nodes:
        network.cap_link(node_id, 100)
    bootstrap, latencies_millis = cluster.get_bootstrap(), []
    producer = start_java("PacedProducer.java", bootstrap, "auth", *JAVA_FAILOVER_SETTINGS)
    start_thread(collect_latencies)
    wait_until("appends are acknowledged", lambda: len(latencies_millis) > 20, 90)
    for _ in range(0 if cluster.is_control else 5):
        command = f"kcat -P -b {bootstrap} -t backfill -X enable.idempotence=true"
        Driver(*command.split(), stdin=Driver("yes", "x" * 1000).stdout)
    time.sleep(5)
    latencies_millis.clear()
    time.sleep(40)
    count, max_millis = len(latencies_millis), max(latencies_millis, default=0)
    check_promise(
        count > 700 and max_millis < 5000, "800 appends, within 5 s each", f"{count=} {max_millis=}"
    )
