"""The lag metric of a group is right or absent, however many groups and topics there are."""

import json
import struct
import time

from cases.combined_limits import add_groups
from harness import wire
from harness.librdkafka import RecordingProducer
from harness.promise import check_equal, check_no_exit
from harness.support import check_condition, log_event, start_thread

TOPICS = [f"merchant-{index}" for index in range(4000)]


def read_lag_metric(node, group):
    series = f'flotilla_consumer_lag_records{{consumer_group="{group}"}} '
    lines = node.call_admin("/metrics")[1].splitlines()
    return next((int(float(line.split()[1])) for line in lines if line.startswith(series)), None)


def encode_topics(topics, partition):
    entries = [wire.encode_string(topic) + wire.encode_array([partition]) for topic in topics]
    return wire.encode_array(entries)


def commit_first_offsets(connection, group, topics):
    body = wire.encode_string(group) + struct.pack(">ihh", -1, 0, -1)
    body += encode_topics(topics, struct.pack(">iqih", 0, 0, -1, 0))
    response = connection.call_api(wire.OFFSET_COMMIT, 7, body)
    check_condition(response.endswith(b"\0\0"), f"The commit has failed: {group=}")


def test_groups_with_many_topics(cluster):
    """Four groups are one record behind in each of 4,000 topics. A control run has two groups."""
    groups = ["fraud", "ledger", "refunds", "settlement"][: 2 if cluster.is_control else 4]
    cluster.initialize(1, 1)
    node, batch = cluster.nodes[1], wire.encode_batch([b"value"], -1)
    cluster.require_admin("/v1/topics", {"names": TOPICS, "partition_count": 1})
    wire.create_consumer_group(cluster, groups[0], TOPICS[0])
    with wire.KafkaConnection(node, 60) as connection:
        partition = struct.pack(">ii", 0, len(batch)) + batch
        body = struct.pack(">hhi", -1, -1, 60_000) + encode_topics(TOPICS, partition)
        connection.call_api(wire.PRODUCE, 3, body)
        for group in groups:
            commit_first_offsets(connection, group, TOPICS)
    for group in groups:
        rows = json.loads(cluster.run_command(f"consumer lag {group} --json"))["lags"]
        check_condition(sum(row["lag"] for row in rows) == len(TOPICS), f"Wrong set-up: {group=}")
    time.sleep(5)
    lags = {group: read_lag_metric(node, group) for group in groups}
    log_event(f"STEP {lags=}")
    check_equal(set(lags.values()) - {None}, {len(TOPICS)})


def test_group_behind_abandoned_groups(cluster):
    """20,000 groups have committed once, or 100 in a control run. One other group is behind."""
    cluster.initialize(3, 1)
    cluster.run_command("topic create auth other")
    wire.create_consumer_group(cluster, "console-consumer", "other")
    node, abandoned_count = cluster.get_leader(), 100 if cluster.is_control else 20_000
    with wire.KafkaConnection(node, 60) as connection:
        for index in range(abandoned_count):
            commit_first_offsets(connection, f"console-consumer-{index}", ["other"])
        commit_first_offsets(connection, "settlement", ["auth"])
    wire.append_values(cluster, 0, wire.create_values("record", 500))
    lags = [read_lag_metric(node, "settlement") for _ in range(10)]
    log_event(f"STEP {lags=} listed={'settlement' in cluster.run_command('consumer lag')}")
    check_equal(set(lags) - {None}, {500})


def test_concurrent_scrapes_with_large_groups(cluster):
    """Consumer groups are at 85% of their limit. A control run scrapes one at a time."""
    cluster.initialize(1, 1)
    node = cluster.nodes[1]
    cluster.create_topic("topic-0", 4000)
    cluster.create_topic("auth")
    add_groups(cluster, 0.85)
    producer = RecordingProducer(cluster, "auth").start_load(100)
    row_counts = []

    def scrape_metrics():
        row_counts.append(str(node.call_admin("/metrics")[1]).count("consumer_lag_records{"))

    for scraper_count in (1, 1) if cluster.is_control else (1, 2, 4, 8, 16):
        start_time = time.monotonic()
        row_counts.clear()
        for _ in range(3):
            for thread in [start_thread(scrape_metrics) for _ in range(scraper_count)]:
                thread.join()
            time.sleep(1)
        stall_seconds = producer.get_longest_stall(start_time)
        log_event(f"STEP {scraper_count=} {stall_seconds=} {row_counts=}")
        check_no_exit(cluster)
