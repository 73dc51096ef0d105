"""Asynchronous commits, one for each record, succeed and do not accumulate."""

import collections
import time

from confluent_kafka import TopicPartition

from harness import wire
from harness.librdkafka import RecordingProducer, create_consumer
from harness.promise import check_promise, mark_ci, mark_slow
from harness.support import log_event

DURATION_SECONDS = 40
COMMITS_PER_BURST = 3
BURST_INTERVAL_SECONDS = 0.03


@mark_ci
def test_bursts_of_commits(cluster):
    """A member commits 3 times every 30 ms. The control commits once every 10 ms."""

    def record_commit(error, partitions):
        results[str(error or partitions[0].error or "stored")] += 1

    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    wire.append_values(cluster, 0, [b"value"])
    results, sent_count = collections.Counter(), 0
    settings = {"enable.auto.commit": False, "on_commit": record_commit}
    consumer = create_consumer(cluster, "group", settings)
    consumer.subscribe(["auth"])
    while consumer.poll(0.5) is None:
        pass
    burst_size = 1 if cluster.is_control else COMMITS_PER_BURST
    for _ in range(DURATION_SECONDS // 5):
        deadline = time.monotonic() + 5
        while time.monotonic() < deadline:
            for _ in range(burst_size):
                sent_count += 1
                consumer.commit(offsets=[TopicPartition("auth", 0, sent_count)], asynchronous=True)
            consumer.poll(0)
            time.sleep(BURST_INTERVAL_SECONDS * burst_size / COMMITS_PER_BURST)
        log_event(f"sent_count={sent_count} results={dict(results)}")
    check_promise(
        results["stored"] >= 0.9 * sent_count,
        f"at least 90% of {sent_count} commits are stored",
        dict(results),
    )


@mark_slow
def test_commit_after_each_record(cluster):
    """A consumer at its defaults commits each record. The control commits automatically."""

    def record_commit(error, partitions):
        results[str(error or partitions[0].error or "stored")] += 1

    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    producer = RecordingProducer(cluster, "auth").start_load(400)
    results, events, offsets = collections.Counter(), [], []
    settings = {"enable.auto.commit": cluster.is_control, "on_commit": record_commit}
    consumer = create_consumer(cluster, "group", settings | {"auto.offset.reset": "latest"})
    consumer.subscribe(["auth"], on_lost=lambda *_: events.append("lost"))
    for _ in range(12):
        deadline = time.monotonic() + 10
        while time.monotonic() < deadline and not events:
            message = consumer.poll(0.1)
            if message is not None and not message.error():
                offsets.append(message.offset())
                if not cluster.is_control:
                    consumer.commit(message, asynchronous=True)
        log_event(f"record_count={len(offsets)} results={dict(results)} events={events}")
    producer.stop_load()
    actual = f"events={events} record_count={len(offsets)} results={dict(results)}"
    is_current = cluster.is_control or results["stored"] >= 0.9 * len(offsets)
    check_promise(is_current and not events, "no lost assignment, and 90% stored commits", actual)
