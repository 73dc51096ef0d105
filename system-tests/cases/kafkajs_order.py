"""Concurrent send() calls of kafkajs are stored in the order of the calls."""

import itertools
import json
import time

from harness import wire
from harness.drivers import start_kafkajs
from harness.promise import check_equal, mark_slow
from harness.support import log_event, wait_until

SETTINGS_BY_NAME = {
    "default": {},
    "one_in_flight": {"maxInFlightRequests": 1},
    "idempotent": {"idempotent": True},
}


def check_order_across_moves(cluster, names, common_settings, move_count, interval_seconds):
    """Moves auth:0 between two groups. A control run moves nothing."""
    cluster.initialize(3, 2)
    cluster.create_topic("auth", 4)
    cluster.wait_for_distinct_leaders()
    paths = [cluster.directory / name for name in names]
    producers = [
        start_kafkajs(
            "kafkajs_numbered_producer.js",
            cluster.get_bootstrap(),
            path.name,
            1,
            json.dumps(SETTINGS_BY_NAME[path.name] | common_settings),
            stdout=path.open("w"),
            stderr=path.with_suffix(".log").open("w"),
        )
        for path in paths
    ]
    wait_until("all have sent", lambda: all(path.stat().st_size for path in paths), 30)
    for _ in range(move_count):
        group_id = cluster.list_partitions("auth")[0]["group"]
        if not cluster.is_control:
            cluster.run_command(f"move auth:0 --to-group {3 - group_id} --wait")
        time.sleep(interval_seconds)
    for producer in producers:
        producer.communicate("", 90)
    stored = wire.read_values(cluster, 0, 120)
    violations = {}
    for path in paths:
        results = sorted(tuple(map(int, line.split())) for line in path.read_text().splitlines())
        inversions = [pair for pair in itertools.pairwise(results) if pair[0][1] >= pair[1][1]]
        acknowledged = {offset: f"{path.name} {number}".encode() for number, offset in results}
        lost_count = wire.count_lost_values(acknowledged, stored)
        error_count = len(path.with_suffix(".log").read_text().splitlines())
        summary = f"inversion_count={len(inversions)} {lost_count=} {error_count=}"
        log_event(f"{path.name}: acknowledged_count={len(results)} {summary} {inversions[:2]=}")
        if inversions or lost_count:
            violations[path.name] = summary
    check_equal(violations, {})


@mark_slow
def test_concurrent_calls_at_refresh(cluster):
    names = ["default", "one_in_flight"]
    check_order_across_moves(cluster, names, {"metadataMaxAge": 2000}, 12, 2.5)


@mark_slow
def test_idempotent_calls_at_refresh(cluster):
    check_order_across_moves(cluster, ["idempotent"], {"metadataMaxAge": 2000}, 6, 2.5)
