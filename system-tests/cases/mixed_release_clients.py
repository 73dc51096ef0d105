"""Members, admin clients and retries work while release 0.4 and this one share a cluster."""

import time

import kafka
from confluent_kafka.admin import AdminClient, ConfigResource

from cases import regrouped_retries
from harness import releases, wire
from harness.drivers import build_go_program, start_kafkajs
from harness.librdkafka import RecordingProducer, create_consumer
from harness.promise import check_equal, check_no_exit
from harness.support import log_event

GROUP_COUNT = 8
RECORD_COUNT = 100


def start_mixed_cluster(cluster):
    """Only node 3 keeps release 0.4."""
    releases.select_previous_release(cluster, [1, 2, 3], 4)
    cluster.initialize(3, 3)
    releases.upgrade_nodes(cluster, [1, 2])


def count_polled_records(consumer, timeout_seconds, limit_count):
    record_count, deadline = 0, time.monotonic() + timeout_seconds
    while time.monotonic() < deadline and record_count < limit_count:
        message = consumer.poll(0.2)
        record_count += bool(message and not message.error())
    return record_count


def test_admin_clients_and_members(cluster):
    start_mixed_cluster(cluster)
    cluster.run_command("topic create auth fees --partitions 1")
    for index in range(GROUP_COUNT):
        wire.create_consumer_group(cluster, f"group-{index}", "fees")
    consumer = create_consumer(cluster, "members", {"topic.metadata.refresh.interval.ms": 1000})
    consumer.subscribe(["auth", "fees"])
    admin = AdminClient({"bootstrap.servers": cluster.get_bootstrap()})

    def check_clients(phase):
        RecordingProducer(cluster, "auth").append_records(RECORD_COUNT)
        check_equal(count_polled_records(consumer, 40, RECORD_COUNT), RECORD_COUNT)
        consumer.commit(asynchronous=False)
        groups = python_admin.list_consumer_groups()
        check_equal(len(groups), GROUP_COUNT + 1)
        admin.list_topics(timeout=30)
        resource = ConfigResource("topic", "auth", set_config={"retention.ms": "86400000"})
        admin.alter_configs([resource])[resource].result()
        deleter = start_kafkajs("kafkajs_record_deleter.js", cluster.get_bootstrap())
        deleter.write_line()
        check_equal(deleter.read_line(), "ok")
        admin.delete_topics(["auth"])["auth"].result()
        count_polled_records(consumer, 6, 1)
        cluster.create_topic("auth")
        check_no_exit(cluster)
        log_event(f"RESULT {phase} has passed")

    cluster.stop_nodes([2])
    time.sleep(8)
    python_admin = kafka.KafkaAdminClient(bootstrap_servers=cluster.get_bootstrap())
    cluster.add_nodes([2])
    count_polled_records(consumer, 5, 1)
    check_clients("mixed")
    cluster.stop_nodes([1])
    releases.select_previous_release(cluster, [1], 4)
    cluster.add_nodes([1])
    python_admin = kafka.KafkaAdminClient(bootstrap_servers=cluster.get_bootstrap())
    admin = AdminClient({"bootstrap.servers": cluster.get_bootstrap()})
    check_clients("rollback")
    releases.upgrade_nodes(cluster, [1, 3])
    cluster.run_command("upgrade finish --yes")
    python_admin = kafka.KafkaAdminClient(bootstrap_servers=cluster.get_bootstrap())
    admin = AdminClient({"bootstrap.servers": cluster.get_bootstrap()})
    check_clients("finished")


def test_regrouped_retries(cluster):
    program = build_go_program(cluster, "sarama_compressing_producer.go")
    start_mixed_cluster(cluster)
    cluster.create_topic("auth", len(regrouped_retries.CODECS))
    regrouped_retries.check_lost_responses(cluster, program)
