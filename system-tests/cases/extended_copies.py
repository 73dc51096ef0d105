"""A partition that is added to a restored topic begins with a gap, and works as any other."""

import kafka

from cases.copy_sequences import append_records
from cases.mirrors import create_standby, mirror_once
from harness.backups import create_backup, get_target
from harness.librdkafka import GroupMember, read_partitions
from harness.promise import check_equal
from harness.support import log_event, poll_until


def read_records(cluster, partition):
    messages = read_partitions(cluster, "auth", [partition], 10)
    return {message.offset(): message.value() for message in messages if not message.error()}


def test_added_partitions_in_further_copies(cluster):
    """auth:1 gets records, and auth:2 none. Both are read, mirrored, backed up and restored."""
    cluster.initialize(1, 2)
    cluster.create_topic("auth")
    append_records(cluster, 0, "copied")
    create_backup(cluster)
    cluster.run_command("topic delete auth --yes")
    cluster.run_command(f"restore {get_target(cluster)} --topic auth")
    cluster.run_command("partition resume --all")
    member = GroupMember(cluster, "readers", {"topic.metadata.refresh.interval.ms": 500})
    member.wait_for_assignment()
    cluster.run_command("topic extend auth --partitions 3")
    values = append_records(cluster, 1, "added")
    poll_until(lambda: member.record_count >= 10, 20)
    member.stop_consumer()
    check_equal(member.record_count, 10)
    cluster.run_command("consumer lag readers")
    consumer = kafka.KafkaConsumer(
        "auth",
        bootstrap_servers=cluster.get_bootstrap(),
        auto_offset_reset="earliest",
        consumer_timeout_ms=3000,
    )
    check_equal(len(list(consumer)), 10)
    cluster.kill_nodes([1])
    cluster.add_nodes([1])
    standby = create_standby(cluster, 1)
    mirror_once(cluster, standby)
    check_equal(read_records(standby, 1), values)
    create_backup(cluster)
    lost_values = append_records(cluster, 2, "lost")
    standby.run_command("mirror promote")
    promoted_values = append_records(standby, 2, "promoted")
    standby.run_command("topic delete auth --yes")
    standby.run_command(f"restore {get_target(cluster)} --topic auth")
    standby.run_command("partition resume --all")
    check_equal(read_records(standby, 1), values)
    restored_values = append_records(standby, 2, "restored")
    offsets = [min(entry) for entry in (lost_values, promoted_values, restored_values)]
    log_event(f"{offsets=}")
    check_equal(offsets, sorted(set(offsets)))
