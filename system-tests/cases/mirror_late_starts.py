"""A mirror reports a copy that starts later than its source, and no complete one."""

import time

from confluent_kafka import TopicPartition

from cases.mirror_compaction import append_keys
from cases.mirror_false_failures import check_mirror_succeeds
from cases.mirror_reports import commit_offset, get_bounds, read_next_offset, start_clusters
from cases.mirrors import mirror_once, read_report, start_mirror, write_records
from harness import releases
from harness.apache_kafka import ApacheKafka
from harness.librdkafka import create_producer
from harness.promise import check_promise, mark_slow
from harness.support import check_condition, log_event


def test_kafka_killed_after_partial_deletion(cluster):
    """DeleteRecords removes 5 of 10 records. In a control run Kafka is not killed."""
    cluster.initialize(1, 1)
    kafka = ApacheKafka(cluster)
    kafka.create_topic("auth")
    append_keys(create_producer(kafka), 0, range(10), "value")
    mirror_once(kafka, cluster)
    for future in kafka.admin.delete_records([TopicPartition("auth", 0, 5)]).values():
        future.result(30)
    mirror_once(kafka, cluster)
    if not cluster.is_control:
        kafka.kill_brokers([1])
        kafka.start_broker(1)
        kafka.wait_for_brokers()
    append_keys(create_producer(kafka), 0, [10], "value")
    check_mirror_succeeds(kafka, cluster)


@mark_slow
def test_running_mirror_across_upgrade(cluster):
    """The mirror runs while its target is upgraded from 0.4. In a control it is restarted."""
    releases.select_previous_release(cluster, [1], 4)
    kafka = start_clusters(cluster, {"retention.bytes": 2 << 20})
    commit_offset(kafka, "settlement", 10)
    mirror = start_mirror(kafka, cluster, "--json")
    for _ in range(2):
        write_records(kafka, "auth", 300, value_bytes=10_000)
        time.sleep(10)
    releases.upgrade_nodes(cluster, [1])
    cluster.run_command("upgrade finish --yes")
    if cluster.is_control:
        mirror.kill()
        start_mirror(kafka, cluster, "--json")
    write_records(kafka, "auth", 10)
    time.sleep(12)
    report, bounds = read_report(cluster), get_bounds(cluster)
    log_event(f"{bounds=} {report=}")
    check_condition(read_next_offset(kafka, "settlement") == 10, "The source has deleted records")
    check_promise(bounds[0] == 0 or "lacks records" in str(report), "a failed topic", report)
