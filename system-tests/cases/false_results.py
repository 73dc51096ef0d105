"""A stock client is never told that something is stored, or complete, unless it is."""

import collections
import contextlib
import signal
import socket
import subprocess
import sys
import time

from confluent_kafka import KafkaException, TopicPartition

from harness import wire
from harness.drivers import (
    Driver,
    JavaAdmin,
    build_go_program,
    start_java,
    start_kafkajs,
    start_python,
)
from harness.librdkafka import create_consumer
from harness.promise import check_equal, mark_ci
from harness.support import check_condition, wait_until


@mark_ci
def test_partition_count_after_restart(cluster):
    """Node 4 is down during `topic extend`. Clients connect to it as soon as it listens."""

    def is_listening():
        with socket.socket() as probe:
            return probe.connect_ex((node.host, node.ports["kafka"])) == 0

    cluster.initialize(4, 1)
    cluster.create_topic("auth")
    node = cluster.nodes[4]
    for index in (1, 2, 3):
        cluster.stop_nodes([] if cluster.is_control else [4])
        time.sleep(3)
        cluster.run_command(f"topic extend auth --partitions {index + 1}")
        time.sleep(3)
        cluster.stop_nodes([4])
        kafkajs = start_kafkajs("kafkajs_send.js", node.get_address("kafka"), "auth", index)
        kafkajs.read_line()
        cluster.start_node(4)
        wait_until("node 4 listens", is_listening, 90, 0.005)
        kafkajs.write_line()
        command = ["kcat", "-P", "-b", node.get_address("kafka"), "-t", "auth", "-p", str(index)]
        subprocess.run(command, input=b"kcat\n", timeout=60)
        expected = {b"kcat", b"kafkajs"} if kafkajs.read_line().startswith("success") else {b"kcat"}
        check_equal(expected - set(wire.read_values(cluster, index).values()), set())


@mark_ci
def test_partition_count_of_cut_off_node(cluster):
    """Node 4 misses `topic extend`. kafkajs knows only that node, and each Java producer all."""
    cluster.initialize(4, 1)
    cluster.create_topic("auth")
    if not cluster.is_control:
        cluster.cut_links([4])
    time.sleep(3)
    cluster.run_command("topic extend auth --partitions 2")
    kafkajs = start_kafkajs("kafkajs_send.js", cluster.nodes[4].get_address("kafka"), "auth", 1)
    producers = [start_java("LineProducer.java", cluster.get_bootstrap(), "auth") for _ in range(6)]
    for index, driver in enumerate([*producers, kafkajs]):
        driver.read_line()
        driver.write_line(f"1 {index}")
    expected = {str(index).encode() for index in range(len(producers))}
    if kafkajs.read_line().startswith("success"):
        expected.add(b"kafkajs")
    for producer in producers:
        producer.read_remaining_lines(90)
    check_equal(expected - set(wire.read_values(cluster, 1).values()), set())


@mark_ci
def test_topic_list_of_cut_off_node(cluster):
    """Consumers of kafka-python 2.0.2 and 2.3 list the topics, some of them at node 3."""

    def count_listings():
        for driver in drivers:
            driver.write_line()
        return dict(collections.Counter(driver.read_line() for driver in drivers))

    cluster.initialize(3, 1)
    cluster.create_topic("auth", 2)
    drivers = [
        start_python("topic_listing.py", cluster.get_bootstrap(), interpreter=interpreter)
        for interpreter in ("/usr/bin/python3", sys.executable) * 8
    ]
    expected = {"['auth'] [0, 1]": len(drivers)}
    check_equal(count_listings(), expected)
    if not cluster.is_control:
        cluster.cut_links([3])
    for _ in range(5):
        time.sleep(2)
        check_equal(count_listings(), expected)


@mark_ci
def test_list_groups_in_move(cluster):
    cluster.initialize(6, 2)
    cluster.create_topic("auth")
    for index in range(16):
        wire.create_consumer_group(cluster, f"group-{index}", "auth")
    admin = JavaAdmin(cluster)
    admin.run_command("count-groups")
    call_counts, partitions = collections.Counter(), wire.OFFSETS_PARTITIONS
    for index in range(20):
        if not cluster.is_control:
            spec = {"type": "move", "to_group": 1 + index % 2, "partitions": partitions}
            cluster.submit_operation(**spec)
        deadline = time.monotonic() + 2
        while time.monotonic() < deadline:
            call_counts[admin.run_command("count-groups")] += 1
    check_equal(dict(call_counts), {"16": call_counts.total()})


def start_consumers(cluster, last_value):
    """Returns the processes, and how many records each has consumed up to last_value."""
    bootstrap = cluster.get_bootstrap()
    consumers = {}
    for group in ("java-position", "java-explicit"):
        consumers[group] = start_java("CommittingConsumer.java", bootstrap, group, last_value)
    for group in ("librdkafka", "kafka-python"):
        consumers[group] = start_python("committing_consumer.py", bootstrap, group, last_value)
    consumers["kafkajs"] = start_kafkajs("committing_consumer.js", bootstrap, "kafkajs", last_value)
    return consumers.values(), {name: int(driver.read_line()) for name, driver in consumers.items()}


@mark_ci
def test_commit_for_recreated_topic(cluster):
    """Consumers process their last record while the topic is deleted and created again."""

    def commit_offsets():
        for consumer in consumers:
            consumer.communicate("\n", 90)

    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    wire.append_values(cluster, 0, wire.create_values("old", 100))
    consumers, _ = start_consumers(cluster, "old-99")
    if cluster.is_control:
        commit_offsets()
    cluster.run_command("topic delete auth --yes")
    cluster.create_topic("auth")
    wire.append_values(cluster, 0, wire.create_values("new", 150))
    if not cluster.is_control:
        commit_offsets()
    _, record_counts = start_consumers(cluster, "new-149")
    check_equal(record_counts, dict.fromkeys(record_counts, 150))


@mark_ci
def test_commit_without_membership_for_recreated_topic(cluster):
    """A consumer with assign() commits its position after the topic has been created again."""

    def commit_position():
        with contextlib.suppress(KafkaException):
            consumer.commit(offsets=[TopicPartition("auth", 0, 100)], asynchronous=False)

    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    wire.append_values(cluster, 0, wire.create_values("old", 100))
    consumer = create_consumer(cluster, "settlement", {"enable.auto.commit": False})
    consumer.assign([TopicPartition("auth", 0, 0)])
    check_condition(len(consumer.consume(100, 60)) == 100, "The old records were not consumed")
    if cluster.is_control:
        commit_position()
    cluster.run_command("topic delete auth --yes")
    cluster.create_topic("auth")
    wire.append_values(cluster, 0, wire.create_values("new", 150))
    if not cluster.is_control:
        commit_position()
    committed_offset = consumer.committed([TopicPartition("auth", 0)], 60)[0].offset
    offsets = wire.read_values(cluster, 0)
    check_equal((len(offsets), [item for item in offsets if item < committed_offset]), (150, []))


def commit_position_of_deleted_topic(cluster):
    """A Java consumer with assign() commits its position, which has a leader epoch."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    wire.append_values(cluster, 0, wire.create_values("old", 100))
    consumer = start_java("CommittingConsumer.java", cluster.get_bootstrap(), "assigned", "old-99")
    check_condition(consumer.read_line() == "100", "Records were not consumed")
    if cluster.is_control:
        consumer.communicate("\n", 90)
    cluster.run_command("topic delete auth --yes")
    cluster.create_topic("auth")
    wire.append_values(cluster, 0, wire.create_values("new", 150))
    if not cluster.is_control:
        consumer.communicate("\n", 90)


@mark_ci
def test_java_successor_of_position_without_membership(cluster):
    commit_position_of_deleted_topic(cluster)
    java = start_java("CommittingConsumer.java", cluster.get_bootstrap(), "assigned", "new-149")
    check_equal(int(java.read_line()), 150)


@mark_ci
def test_librdkafka_successor_of_position_without_membership(cluster):
    """librdkafka validates the epoch only if it learns the leader after the committed offset."""
    commit_position_of_deleted_topic(cluster)
    successor = create_consumer(cluster, "assigned", {"enable.auto.commit": False})
    successor.assign([TopicPartition("auth", 0)])
    check_equal(len(successor.consume(150, 10)), 150)


def check_kafkajs_sends(cluster, disrupt, interval_millis):
    """One producer sends to 8 partitions per call, and another to one."""
    cluster.create_topic("auth", 8)
    paths = [cluster.directory / mode for mode in ("multiple", "single")]
    arguments = ("kafkajs_batch_producer.js", cluster.get_bootstrap())
    producers = [
        start_kafkajs(*arguments, path.name, interval_millis, stdout=path.open("w"))
        for path in paths
    ]
    wait_until("both have sent", lambda: all(path.read_text() for path in paths), 30)
    if not cluster.is_control:
        disrupt()
    for producer in producers:
        producer.communicate("", 60)
    stored = {value for index in range(8) for value in wire.read_values(cluster, index).values()}
    acknowledged = {value for path in paths for value in path.read_bytes().split()}
    check_equal(f"missing={sorted(acknowledged - stored)}", "missing=[]")


@mark_ci
def test_kafkajs_send_in_move(cluster):
    def move_partition():
        partition = cluster.find_partition("auth", 1)
        for group_id in (2, 1) * 3:
            cluster.run_command(f"move auth:{partition} --to-group {group_id} --wait")
            time.sleep(1)

    cluster.initialize(6, 2)
    check_kafkajs_sends(cluster, move_partition, 20)


def restart_leaders(cluster, signal_number):
    """With three nodes and three groups, each new leader already leads other partitions."""
    for _ in range(4):
        cluster.wait_for_distinct_leaders()
        node_id = cluster.get_leader().node_id
        cluster.stop_nodes([node_id], signal_number)
        time.sleep(3)
        cluster.start_node(node_id)
        time.sleep(3)
        if signal_number == signal.SIGKILL:
            # Otherwise a node that fails repeatedly gets no leadership back for minutes.
            cluster.run_command(f"node maintenance start {node_id}")
            cluster.run_command(f"node maintenance stop {node_id}")


@mark_ci
def test_kafkajs_send_in_restart(cluster):
    cluster.initialize(3, 3)
    check_kafkajs_sends(cluster, lambda: restart_leaders(cluster, signal.SIGTERM), 0)


@mark_ci
def test_kafkajs_send_in_kill(cluster):
    cluster.initialize(3, 3)
    check_kafkajs_sends(cluster, lambda: restart_leaders(cluster, signal.SIGKILL), 0)


@mark_ci
def test_sarama_commits(cluster):
    """A consumer takes 100 records and closes, 50 more are appended, and it starts again."""

    def run_consumers(values):
        consumers = [Driver(program, cluster.get_bootstrap(), group) for group in groups]
        check_condition(all(c.read_line() == "assigned" for c in consumers), "No assignment")
        if values:
            wire.append_values(cluster, 0, values)
        return [consumer.read_remaining_lines(60)[-1].split()[0] for consumer in consumers]

    groups = ["retention"] if cluster.is_control else ["default", "oldest", "retention"]
    program = build_go_program(cluster, "sarama_group_consumer.go")
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    run_consumers(wire.create_values("first", 100))
    wire.append_values(cluster, 0, wire.create_values("second", 50))
    check_equal(dict(zip(groups, run_consumers([]))), dict.fromkeys(groups, "50"))
