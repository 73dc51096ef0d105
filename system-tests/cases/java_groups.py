"""Java consumer groups at a change of the coordinator, and after the recreation of a topic."""

import signal
import time

from harness import network
from harness.java_groups import JavaGroups
from harness.librdkafka import create_producer
from harness.promise import check_equal, mark_expected_failure, mark_slow
from harness.support import RepeatingTask, check_condition, poll_until, wait_until

PARTITION_COUNT = 4


def append_values(cluster, values):
    producer = create_producer(cluster)
    for index, value in enumerate(values):
        producer.produce("auth", value, partition=index % PARTITION_COUNT)
    check_condition(producer.flush(60) == 0, "Appends have failed: topic=auth")


def test_recreation_after_rebalance(cluster):
    """The groups rebalance while the topic is absent. In a control run they are paused then."""

    def has_no_partitions():
        return not any(any(counts.values()) for counts in groups.partition_counts.values())

    cluster.initialize(3, 1)
    cluster.create_topic("auth", PARTITION_COUNT)
    groups = JavaGroups(cluster, "auth", 1, ["eager", "cooperative", "static"])
    groups.wait_for_assignments(PARTITION_COUNT)
    append_values(cluster, [f"old{number}" for number in range(100)])
    poll_until(lambda: all(len(read) == 100 for read in groups.values.values()), 30)
    time.sleep(1)
    if cluster.is_control:
        groups.driver.send_signal(signal.SIGSTOP)
    cluster.run_command("topic delete auth --yes")
    if not cluster.is_control:
        wait_until("the groups have rebalanced", has_no_partitions, 30)
        time.sleep(2)
        # Without this pause, the members' next metadata refresh races with the first append.
        groups.driver.send_signal(signal.SIGSTOP)
    cluster.create_topic("auth", PARTITION_COUNT)
    append_values(cluster, [f"new{number}" for number in range(200)])
    groups.driver.send_signal(signal.SIGCONT)
    time.sleep(10)
    append_values(cluster, [f"later{number}" for number in range(100)])
    poll_until(lambda: all(len(read) == 400 for read in groups.values.values()), 15)
    counts = {group_id: len(read) for group_id, read in groups.values.items()}
    check_equal(counts, dict.fromkeys(counts, 400))


@mark_slow
@mark_expected_failure
def test_cut_off_coordinator(cluster):
    """The coordinator loses its links to its peers, three times. A control run kills it."""

    def write_record():
        producer.produce("auth", str(len(values)), partition=len(values) % PARTITION_COUNT)
        values.append(len(values))
        producer.poll(0)
        time.sleep(0.05)

    cluster.initialize(3, 1)
    cluster.create_topic("auth", PARTITION_COUNT)
    groups = JavaGroups(cluster, "auth", 2, [f"group{index}" for index in range(12)])
    groups.wait_for_assignments(PARTITION_COUNT)
    earlier_counts = groups.count_events("assigned")
    producer, values = create_producer(cluster), []
    writer = RepeatingTask("writer", write_record)
    for _ in range(3):
        time.sleep(2)
        leader_id = cluster.get_leader().node_id
        (cluster.kill_nodes if cluster.is_control else cluster.cut_links)([leader_id])
        time.sleep(8)
        if cluster.is_control:
            cluster.start_nodes([leader_id])
        network.set_rules([])
        cluster.wait_until_healthy()
    writer.wait_for_stop(10)
    poll_until(lambda: all(len(read) == len(values) for read in groups.values.values()), 30)
    check_equal([len(read) for read in groups.values.values()], [len(values)] * len(groups.values))
    counts = groups.count_events("assigned")
    rebalanced_count = sum(counts[group_id] > earlier_counts[group_id] for group_id in counts)
    check_equal(f"rebalanced_group_count={rebalanced_count}", "rebalanced_group_count=0")
