"""A recovery lists only offsets that had records as lost."""

import json
import time

from cases.recreated_topics import append_records, count_values, create_consumer_without_epochs
from harness import wire
from harness.promise import check_equal
from harness.support import check_condition, log_event, poll_until, wait_until


def test_recovery_of_recreated_topic(cluster):
    """The survivor has all 10 records. A predecessor had 100, or in a control none."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    if not cluster.is_control:
        wire.append_values(cluster, 0, wire.create_values("old", 100))
    cluster.run_command("topic delete auth --yes")
    cluster.create_topic("auth")
    acknowledged = wire.append_values(cluster, 0, wire.create_values("new", 10))
    time.sleep(2)
    cluster.kill_nodes([1, 2])
    time.sleep(4)
    cluster.recover_group("catalog")
    time.sleep(4)
    plan = json.loads(cluster.run_command("group recover 1 --dry-run --json"))
    cluster.recover_group(1)
    check_condition(wire.read_values(cluster, 0) == acknowledged, "The survivor lacks records")
    status = cluster.require_admin("/v1/recovery")
    check_equal((plan["lost_offsets"], status["lost_offsets"]), ([], []))


def test_deletion_that_waits_for_recovery(cluster):
    """The owner's only voter is lost. The topic is deleted before the recovery of that group, or
    in a control after it. A consumer without a group waits at offset 100 meanwhile."""

    def poll_values(prefix, count):
        for messages in consumer.poll(200).values():
            values.update(message.value.decode() for message in messages)
        return count_values(values, prefix) == count

    cluster.initialize(2, 2, replication_factor=1)
    cluster.create_topic("auth")
    cluster.run_command("move auth:0 --to-group 2 --wait")
    append_records(cluster, "old", 100, 1)
    consumer, values = create_consumer_without_epochs(cluster, 1), set()
    wait_until("the old records are consumed", lambda: poll_values("old", 100), 60)
    cluster.kill_nodes(cluster.get_group(2)["voters"])
    time.sleep(5)
    if cluster.is_control:
        cluster.recover_group(2)
    cluster.try_command("topic delete auth --yes", timeout_seconds=8)
    if not cluster.is_control:
        cluster.recover_group(2)
    wait_until(
        "the name is free", lambda: not cluster.try_command("topic create auth").returncode, 30
    )
    log_event(cluster.list_partitions("auth"))
    append_records(cluster, "new", 150, 1)
    poll_until(lambda: poll_values("new", 150), 15)
    check_equal(count_values(values, "new"), 150)
