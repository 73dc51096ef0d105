"""Backups, restores and promotions in sequence reuse no offset."""

import time

from confluent_kafka import TopicPartition

from cases.mirrors import create_standby, mirror_once
from cases.restore_clocks import get_clock_variables
from harness import wire
from harness.backups import create_backup, get_target
from harness.librdkafka import create_consumer
from harness.promise import check_equal, check_promise, mark_expected_failure
from harness.support import check_condition, log_event

PROMOTION_PERIOD_SECONDS = 400_000


def append_records(cluster, partition, prefix, count=5):
    values = wire.append_values(cluster, partition, wire.create_values(prefix, count))
    check_condition(values, f"The append has failed: {partition=} {prefix=}")
    return values


def extend_around_copy(cluster, create_copy):
    """Returns the records of auth:1, which the copy lacks. A control run extends first."""
    cluster.initialize(1, 1)
    cluster.create_topic("auth")
    append_records(cluster, 0, "copied")
    if cluster.is_control:
        cluster.run_command("topic extend auth --partitions 2")
    create_copy()
    if not cluster.is_control:
        cluster.run_command("topic extend auth --partitions 2")
    return append_records(cluster, 1, "lost")


def check_added_partition(cluster, lost_values):
    if not cluster.is_control:
        cluster.run_command("topic extend auth --partitions 2")
    new_values = append_records(cluster, 1, "new")
    check_equal(f"reused_offsets={sorted(lost_values.keys() & new_values)}", "reused_offsets=[]")


def test_extension_after_restore_in_same_cluster(cluster):
    lost_values = extend_around_copy(cluster, lambda: create_backup(cluster))
    cluster.run_command("topic delete auth --yes")
    cluster.run_command(f"restore {get_target(cluster)} --topic auth")
    cluster.run_command("partition resume --all")
    check_added_partition(cluster, lost_values)


def test_extension_after_restore_in_other_cluster(cluster):
    lost_values = extend_around_copy(cluster, lambda: create_backup(cluster))
    standby = create_standby(cluster, 1)
    standby.run_command(f"restore {get_target(cluster)}")
    standby.run_command("partition resume --all")
    check_added_partition(standby, lost_values)


def test_extension_after_promotion(cluster):
    standby = create_standby(cluster, 1)
    lost_values = extend_around_copy(cluster, lambda: mirror_once(cluster, standby))
    standby.run_command("mirror promote")
    check_added_partition(standby, lost_values)


def read_from_position(cluster, offset, expected_count):
    """Returns the values that a consumer with the default reset policy gets from offset on."""
    consumer = create_consumer(cluster, "unused", {"auto.offset.reset": "latest"})
    consumer.assign([TopicPartition("auth", 0, offset)])
    return [message.value() for message in consumer.consume(expected_count, 8)]


def test_restore_of_backup_from_before_promotion(cluster):
    """The promoting node's clock is in the middle of the period of the promotion's gap.

    A control run backs up once more after the promotion.
    """
    offset_seconds = int((PROMOTION_PERIOD_SECONDS / 2 - time.time()) % PROMOTION_PERIOD_SECONDS)
    is_control, cluster.is_control = cluster.is_control, False
    variables = get_clock_variables(cluster, offset_seconds)
    cluster.get_node(1).command_prefix = ["env", *map("=".join, variables.items())]
    cluster.initialize(1, 1)
    source = create_standby(cluster, 1)
    source.create_topic("auth")
    append_records(source, 0, "copied")
    mirror_once(source, cluster)
    create_backup(cluster)
    cluster.run_command("mirror promote")
    if is_control:
        create_backup(cluster)
    position = max(append_records(cluster, 0, "lost")) + 1
    cluster.kill_nodes([1])
    source.run_command("topic delete auth --yes")
    source.run_command(f"restore {get_target(cluster)}")
    source.run_command("partition resume --all")
    new_values = append_records(source, 0, "new")
    log_event(f"{position=} new_offsets={list(new_values)}")
    check_equal(read_from_position(source, position, 5), list(new_values.values()))


@mark_expected_failure
def test_restore_of_backup_from_before_several_promotions(cluster):
    """The topic changes its site four times after the backup, and once in a control run."""
    cluster.initialize(1, 1)
    cluster.create_topic("auth")
    append_records(cluster, 0, "copied")
    create_backup(cluster)
    active, passive = cluster, create_standby(cluster, 1)
    for _ in range(1 if cluster.is_control else 4):
        mirror_once(active, passive)
        active.run_command("topic delete auth --yes")
        passive.run_command("mirror promote")
        active, passive = passive, active
        lost_offset = max(append_records(active, 0, "lost"))
    passive.run_command(f"restore {get_target(cluster)}")
    passive.run_command("partition resume --all")
    new_offset = min(append_records(passive, 0, "new"))
    check_promise(new_offset > lost_offset, f"an offset above {lost_offset}", new_offset)


@mark_expected_failure
def test_creation_of_topic_that_the_copy_lacks(cluster):
    """In a control run, the mirror has copied the topic."""
    cluster.initialize(1, 1)
    cluster.create_topic("other")
    standby = create_standby(cluster, 1)
    mirror_once(cluster, standby)
    cluster.create_topic("auth")
    if cluster.is_control:
        mirror_once(cluster, standby)
    lost_values = append_records(cluster, 0, "lost")
    standby.run_command("mirror promote")
    if not cluster.is_control:
        standby.create_topic("auth")
    check_equal(sorted(lost_values.keys() & append_records(standby, 0, "new")), [])


def restore_in_same_cluster(cluster):
    create_backup(cluster)
    cluster.run_command("topic delete auth --yes")
    cluster.run_command(f"restore {get_target(cluster)} --topic auth")
    cluster.run_command("partition resume --all")


def test_earlier_backup_of_deleted_topic(cluster):
    """The latest backup lacks the topic, except in a control run. Each gap is backed up."""
    cluster.initialize(1, 1)
    cluster.run_command("topic create auth other")
    append_records(cluster, 0, "copied")
    for _ in range(2):
        restore_in_same_cluster(cluster)
    lost_offset = max(append_records(cluster, 0, "lost"))
    create_backup(cluster)
    if not cluster.is_control:
        cluster.run_command("topic delete auth --yes")
    create_backup(cluster)
    standby = create_standby(cluster, 1)
    standby.run_command(f"restore {get_target(cluster)} --number 1")
    standby.run_command("partition resume --all")
    new_offset = min(append_records(standby, 0, "new"))
    check_promise(new_offset > lost_offset, f"an offset above {lost_offset}", new_offset)
