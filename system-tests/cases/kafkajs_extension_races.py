"""kafkajs reports no record as sent that it has omitted, also beside a refresh or in a backlog."""

import json

from harness.drivers import start_kafkajs
from harness.promise import check_equal
from harness.support import check_condition, log_event


def count_lost_records(cluster, topic, calls):
    """The producer is idempotent. In a control run, topic has two partitions from the start."""

    def send_calls(line):
        producer.write_line(line)
        return json.loads(producer.read_line())

    cluster.create_topic(topic, 2 if cluster.is_control else 1)
    settings = json.dumps({"idempotent": True})
    producer = start_kafkajs("kafkajs_topic_producer.js", cluster.get_bootstrap(), settings)
    check_condition(len(send_calls(f"{topic}:0 fees:0")) == 2, "The first calls have failed")
    if not cluster.is_control:
        cluster.run_command(f"topic extend {topic} --partitions 2")
    sent_count = send_calls(" ".join(calls)).count(f"{topic}:1")
    stored_count = cluster.list_partitions(topic)[1]["end_offset"]
    log_event(f"{topic=} {sent_count=} {stored_count=}")
    return sent_count - stored_count


def test_refresh_before_waiting_call(cluster):
    """One call waits behind ten for topic fees, while the first call for topic audit refreshes."""
    cluster.initialize(3, 1)
    cluster.create_topic("fees")
    cluster.create_topic("audit")
    lost_counts = []
    for topic in ("auth-1", "auth-2", "auth-3"):
        calls = ["fees:0"] * 10 + [f"{topic}:0,1", "audit:0:5"]
        lost_counts.append(count_lost_records(cluster, topic, calls))
    check_equal(lost_counts, [0, 0, 0])


def test_backlog_of_idempotent_calls(cluster):
    cluster.initialize(3, 1)
    cluster.create_topic("fees")
    lost_counts = [
        count_lost_records(cluster, f"auth-{count}", [f"auth-{count}:0,1"] * count)
        for count in (1000, 2000, 5000, 20_000)
    ]
    check_equal(lost_counts, [0, 0, 0, 0])
