"""An expired producer continues without an error, also after retention has deleted its batches."""

import time

from harness import wire
from harness.drivers import start_kafkajs
from harness.librdkafka import create_producer
from harness.promise import check_equal
from harness.support import check_condition, log_event, wait_until

SHORT_PRODUCER_COUNT = 9500
PIPELINE_DEPTH = 500


def create_topics(cluster):
    """Returns the group of auth:0. Each of its 2,000 partitions keeps few expired producers."""
    cluster.initialize(3, 2)
    cluster.wait_for_distinct_leaders()
    cluster.run_command("config set producer_expiry 1s")
    cluster.create_topic("auth", 4000)
    return cluster.list_partitions("auth")[0]["group"]


def expire_producer(cluster, group_id):
    """Many producers append once each. Except in the control, retention then deletes the log."""
    with wire.KafkaConnection(cluster.get_leader(group_id), 30) as connection:
        for _ in range(SHORT_PRODUCER_COUNT // PIPELINE_DEPTH):
            for producer_id in [connection.allocate_producer_id() for _ in range(PIPELINE_DEPTH)]:
                connection.send_batch("auth", 0, [b"short"], producer_id)
            errors = {connection.read_produce_response("auth")[0] for _ in range(PIPELINE_DEPTH)}
            check_condition(errors == {0}, f"Short-lived producers have failed: {errors=}")
    time.sleep(12)
    if not cluster.is_control:
        cluster.run_command("topic alter auth --retention 5s --yes")
        description = "retention has deleted the first segment"
        wait_until(description, lambda: cluster.list_partitions("auth")[0]["start_offset"], 60, 1)
        cluster.run_command("topic alter auth --retention unlimited")


def test_librdkafka_after_move(cluster):
    group_id = create_topics(cluster)
    producer = create_producer(cluster)

    def append_records(count):
        results = []
        for _ in range(count):
            producer.produce(
                "auth", b"idle", partition=0, on_delivery=lambda e, _: results.append(e)
            )
        producer.flush(60)
        return [error.name() if error else "ok" for error in results]

    check_condition(append_records(1) == ["ok"], "The first append has failed")
    expire_producer(cluster, group_id)
    cluster.run_command(f"move auth:0 --to-group {3 - group_id} --wait")
    start_time = time.monotonic()
    results = append_records(3)
    log_event(f"seconds={time.monotonic() - start_time:.1f} later results: {append_records(1)}")
    check_equal(results, 3 * ["ok"])


def test_kafkajs(cluster):
    group_id = create_topics(cluster)
    producer = start_kafkajs("kafkajs_line_producer.js", cluster.get_bootstrap())

    def append_record():
        producer.write_line("0")
        return producer.read_line()

    check_condition(append_record() == "ok", "The first append has failed")
    expire_producer(cluster, group_id)
    check_equal([append_record() for _ in range(3)], 3 * ["ok"])
