"""A kafkajs consumer neither repeats nor skips records while no node fails."""

import json
import signal
import time

from cases.recreated_topics import append_records, recreate_topic
from harness import wire
from harness.drivers import start_kafkajs
from harness.promise import check_equal
from harness.support import poll_until, wait_until


def start_consumers(cluster, consumer_count, settings):
    """Returns the processes by output file. Each consumer has its own group."""
    paths = [cluster.directory / f"group-{index}" for index in range(consumer_count)]
    return {
        path: start_kafkajs(
            "kafkajs_configured_consumer.js",
            cluster.get_bootstrap(),
            json.dumps(settings | {"groupId": path.name}),
            stdout=path.open("w"),
            stderr=path.with_suffix(".log").open("w"),
        )
        for path in paths
    }


def list_counts(paths, prefix):
    return [path.read_text().count(prefix) for path in paths]


def test_metadata_refresh_repeats_no_record(cluster):
    """A consumer sends each refresh to a random connected node. The control has no refresh."""
    cluster.initialize(3, 3)
    cluster.create_topic("auth", 3)
    cluster.wait_for_distinct_leaders()
    append_records(cluster, "first", 1, 3)
    consumers = start_consumers(cluster, 6, {} if cluster.is_control else {"metadataMaxAge": 2000})
    wait_until("all have read", lambda: min(list_counts(consumers, "first")) >= 3, 60)
    for index in range(100):
        wire.append_values(cluster, index % 3, [b"later"])
        time.sleep(0.15)
    poll_until(lambda: min(list_counts(consumers, "later")) >= 100, 20)
    check_equal(list_counts(consumers, "later"), [100] * 6)


def test_recreated_topic_with_several_partitions(cluster):
    """The consumer is paused meanwhile. kafkajs handles only the first error of a response."""
    cluster.initialize(1, 1)
    cluster.create_topic("auth", 3)
    append_records(cluster, "old", 100, 3)
    consumers = start_consumers(cluster, 1, {"maxWaitTimeInMs": 200, "heartbeatInterval": 15_000})
    wait_until("the old records are consumed", lambda: list_counts(consumers, "old") == [300], 60)
    (consumer,) = consumers.values()
    time.sleep(1)
    consumer.send_signal(signal.SIGSTOP)
    time.sleep(0.5)
    recreate_topic(cluster, 3)
    consumer.send_signal(signal.SIGCONT)
    poll_until(lambda: list_counts(consumers, "new") == [450], 25)
    check_equal(list_counts(consumers, "new"), [450])
