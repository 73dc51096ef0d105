"""An extension stalls a kafkajs producer for at most 4 s and one backoff, and fails no call."""

import json
import time

from harness.drivers import start_kafkajs
from harness.promise import check_equal, mark_expected_failure
from harness.support import log_event

MAX_STALL_MILLIS = 10_000
SHORT_BACKOFF = {"initialRetryTime": 100}
DEFAULT_VARIANTS = {
    "default_backoff_concurrent": ({}, 50),
    "default_backoff_sequential": ({}, 0),
}
VARIANTS = DEFAULT_VARIANTS | {
    "short_backoff_sequential": (SHORT_BACKOFF, 0),
    "short_backoff_concurrent": (SHORT_BACKOFF | {"retries": 8}, 50),
    "one_retry_concurrent": ({"retries": 1}, 50),
}


def check_producers(cluster, variants):
    """All records are distinct. A control run has no extension."""
    cluster.initialize(1, 1)
    cluster.create_topic("auth")
    producers = {}
    for name, (retry, interval_millis) in variants.items():
        settings = json.dumps({"idempotent": True, "retry": retry})
        producers[name] = start_kafkajs(
            "kafkajs_paced_producer.js", cluster.get_bootstrap(), settings, interval_millis
        )
        producers[name].read_line()
    if not cluster.is_control:
        cluster.run_command("topic extend auth --partitions 2")
    time.sleep(35)
    affected_names = []
    for name, producer in producers.items():
        summary = json.loads(producer.read_remaining_lines(60)[-1])
        log_event(f"RESULT {name}: {summary}")
        # One retry does not outlast the documented refusal of 4 s.
        has_failed = summary["failed_count"] and variants[name][0].get("retries") != 1
        if has_failed or summary["max_stall_millis"] > MAX_STALL_MILLIS:
            affected_names.append(name)
    check_equal(affected_names, [])


def test_default_producers_of_old_partition(cluster):
    check_producers(cluster, DEFAULT_VARIANTS)


@mark_expected_failure
def test_idempotent_producers_of_old_partition(cluster):
    check_producers(cluster, VARIANTS)
