"""Topic settings, deletions by offset and automatic creation, through librdkafka."""

import json
import time

from confluent_kafka import KafkaException, TopicPartition
from confluent_kafka.admin import AdminClient, OffsetSpec

from harness.backups import create_backup, replace_cluster, restore_backup
from harness.librdkafka import GroupMember, create_producer, read_partitions
from harness.promise import check_equal, check_promise, mark_ci
from harness.support import poll_until

FIRST_TIMESTAMP = 1_700_000_000_000


def create_admin(cluster):
    return AdminClient({"bootstrap.servers": cluster.get_bootstrap(), "log_level": 0})


def append_batch(cluster, timestamps):
    producer = create_producer(cluster, {"linger.ms": 1000})
    producer.list_topics("auth")
    for timestamp in timestamps:
        producer.produce("auth", b"value", b"key", partition=0, timestamp=timestamp)
    check_equal(f"unsent_count={producer.flush(30)}", "unsent_count=0")


def delete_records(admin, offset):
    """Returns the start offset, or the name of the error."""
    (future,) = admin.delete_records([TopicPartition("auth", 0, offset)]).values()
    try:
        return future.result().low_watermark
    except KafkaException as error:
        return error.args[0].name()


def find_offset(admin, spec):
    (future,) = admin.list_offsets({TopicPartition("auth", 0): spec}).values()
    return future.result().offset


def read_offsets(cluster):
    return [m.offset() for m in read_partitions(cluster, "auth", [0], 30) if not m.error()]


@mark_ci
def test_deletion_inside_batch(cluster):
    """Records below the start offset stay hidden after a crash, and in a restored cluster."""
    cluster.initialize(3, 1)
    cluster.run_command("topic create auth --setting max.message.bytes=5000")
    append_batch(cluster, [FIRST_TIMESTAMP + delta for delta in (1, 9, 2, 3, 4, 5)])
    admin = create_admin(cluster)
    results = [delete_records(admin, offset) for offset in (3, 1, 7)]
    check_equal(results, [3, 3, "OFFSET_OUT_OF_RANGE"])
    cluster.kill_nodes(cluster.nodes)
    cluster.start_nodes(list(cluster.nodes))
    cluster.wait_until_healthy()
    check_equal(read_offsets(cluster), [3, 4, 5])
    specs = [OffsetSpec.for_timestamp(FIRST_TIMESTAMP + delta) for delta in (0, 4, 6)]
    admin = create_admin(cluster)
    offsets = [find_offset(admin, spec) for spec in [*specs, OffsetSpec.max_timestamp()]]
    check_equal(offsets, [3, 4, -1, 5])
    create_backup(cluster)
    replace_cluster(cluster, 3, 1)
    restore_backup(cluster)
    check_equal(read_offsets(cluster), [3, 4, 5])
    topic = json.loads(cluster.run_command("topic describe auth --json"))
    check_equal(topic["settings"], {"max.message.bytes": "5000"})


def test_automatic_creation(cluster):
    """A producer creates its topic only after the setting is turned on."""
    cluster.initialize(3, 1)
    producer = create_producer(cluster)
    producer.produce("auth", b"value")
    check_equal(f"unsent_count={producer.flush(3)}", "unsent_count=1")
    cluster.run_command("config set auto_create_topics true")
    producer.flush(25)
    check_equal(read_offsets(cluster), [0])


def test_static_members_expire(cluster):
    """The groups of closed static members can be deleted 1 s after their session timeout."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth", 2)
    settings = {"group.instance.id": "instance", "session.timeout.ms": 5000}
    groups = [f"group-{index}" for index in range(4)]
    members = [GroupMember(cluster, group, settings).wait_for_assignment() for group in groups]
    admin = create_admin(cluster)
    poll_until(lambda: admin.list_topics(timeout=5), 30)
    for member in members:
        member.stop_consumer()
    time.sleep(6)
    futures = admin.delete_consumer_groups(groups).values()
    errors = [future.exception() for future in futures if future.exception()]
    check_promise(not errors, "all groups are deleted", f"errors={errors}")
