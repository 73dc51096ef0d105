"""Stock producers at their default settings follow planned changes of the leader."""

import itertools
import time

from harness import network, wire
from harness.drivers import Driver, build_go_program, start_java, start_kafkajs
from harness.librdkafka import RecordingProducer
from harness.packet_delay import delay_packets
from harness.promise import check_equal, check_promise, mark_ci, mark_slow
from harness.support import check_condition, poll_until, wait_until

PARTITIONS = range(4)
MIGRATED_APPENDS = 'flotilla_forwarded_appends_total{reason="migration"}'


def create_cluster(cluster):
    cluster.initialize(3, 1)
    cluster.add_nodes([4])
    cluster.create_topic("auth", len(PARTITIONS))


def remove_leader(cluster, method):
    """Kills the leader as soon as it may be. A control takes a follower instead."""
    node = cluster.list_followers()[0] if cluster.is_control else cluster.get_leader()
    if method == "stop":
        cluster.stop_nodes([node.node_id])
        return
    commands = {"replace": "replace {} --with 4 --yes", "maintenance": "maintenance start {}"}
    cluster.run_command(f"node {commands[method].format(node.node_id)} --wait")
    migrated_count = node.read_metric(MIGRATED_APPENDS)
    cluster.kill_nodes([node.node_id])
    check_promise(cluster.is_control or migrated_count > 0, "forwarded appends", migrated_count)


def check_librdkafka_has_no_retry(cluster, method):
    """Any error would stall the producer for its backoff."""
    create_cluster(cluster)
    settings = {"retry.backoff.ms": 8000, "retry.backoff.max.ms": 8000}
    producer = RecordingProducer(cluster, "auth", PARTITIONS, settings=settings).start_load(400)
    start_time = time.monotonic()
    remove_leader(cluster, method)
    time.sleep(2)
    stall_seconds = producer.get_longest_stall(start_time)
    check_equal(producer.stop_load().find_violations(), [])
    check_promise(stall_seconds < 2, "a stall below 2 s", stall_seconds)


@mark_ci
def test_librdkafka_has_no_retry_in_replacement(cluster):
    check_librdkafka_has_no_retry(cluster, "replace")


def test_librdkafka_has_no_retry_in_maintenance(cluster):
    check_librdkafka_has_no_retry(cluster, "maintenance")


def test_librdkafka_has_no_retry_in_stop(cluster):
    check_librdkafka_has_no_retry(cluster, "stop")


def test_librdkafka_leaves_with_all_partitions(cluster):
    """It uses each partition once in 12 s. The leader loses power when its replacement returns."""
    cluster.initialize(3, 1)
    cluster.add_nodes([4])
    cluster.create_topic("auth", 600)
    producer = RecordingProducer(cluster, "auth", range(600)).start_load(50)
    time.sleep(2)
    node = cluster.list_followers()[0] if cluster.is_control else cluster.get_leader()
    cluster.run_command(f"node replace {node.node_id} --with 4 --yes --wait")
    cluster.cut_links([node.node_id], [*cluster.nodes, network.CLIENT_ID])
    cluster.kill_nodes([node.node_id])
    end_count = cluster.count_records("auth") + 300
    has_progress = poll_until(lambda: cluster.count_records("auth") > end_count, 9)
    check_promise(has_progress, "300 of 450 appends within 9 s", has_progress)
    check_equal(producer.stop_load().find_violations(), [])


def check_idle_librdkafka_leaves(cluster, command):
    """The producer sends nothing during the command. The leader loses power when that returns."""
    create_cluster(cluster)
    producer = RecordingProducer(cluster, "auth", PARTITIONS)
    check_equal(producer.try_appends(4, 20), 4)
    node = cluster.list_followers()[0] if cluster.is_control else cluster.get_leader()
    cluster.run_command(f"node {command.format(node.node_id)} --wait")
    cluster.cut_links([node.node_id], [*cluster.nodes, network.CLIENT_ID])
    cluster.kill_nodes([node.node_id])
    acknowledged_count = producer.try_appends(4, 10)
    check_promise(acknowledged_count == 4, "4 appends within 10 s", acknowledged_count)
    check_equal(producer.find_violations(), [])


def test_idle_librdkafka_leaves_in_replacement(cluster):
    check_idle_librdkafka_leaves(cluster, "replace {} --with 4 --yes")


def test_idle_librdkafka_leaves_in_maintenance(cluster):
    check_idle_librdkafka_leaves(cluster, "maintenance start {}")


def check_numbered_producer(cluster, producer):
    """Every record is acknowledged, and stored once and in order."""
    wait_until("the producer appends", lambda: cluster.count_records("auth") > 200, 60)
    remove_leader(cluster, "replace")
    time.sleep(2)
    producer.write_line()
    results = [line.split() for line in producer.read_remaining_lines(60)]
    check_equal([result for result in results if result[0] != "ok"], [])
    for index in PARTITIONS:
        numbers = [int(value) for _, value in sorted(wire.read_values(cluster, index).items())]
        check_equal(numbers == list(range(index, len(results), len(PARTITIONS))), True)


def test_java_producer_in_replacement(cluster):
    create_cluster(cluster)
    producer = start_java("NumberedProducer.java", cluster.get_bootstrap(), "auth")
    check_numbered_producer(cluster, producer)


def test_sarama_producer_in_replacement(cluster):
    program = build_go_program(cluster, "sarama_numbered_producer.go")
    create_cluster(cluster)
    check_numbered_producer(cluster, Driver(program, cluster.get_bootstrap(), "auth"))


def check_kafkajs_leaves(cluster, command):
    """The client's node loses power when the command returns. A control takes another node."""
    create_cluster(cluster)
    first, second = cluster.list_followers()
    arguments = first.get_address("kafka"), "kafkajs", 10, "{}"
    producer = start_kafkajs("kafkajs_numbered_producer.js", *arguments)
    wait_until("the producer appends", lambda: cluster.count_records("auth") > 50, 30)
    node_id = (second if cluster.is_control else first).node_id
    cluster.run_command(f"node {command.format(node_id)} --wait")
    cluster.cut_links([node_id], [*cluster.nodes, network.CLIENT_ID])
    cluster.kill_nodes([node_id])
    end_count = cluster.count_records("auth") + 50
    has_progress = poll_until(lambda: cluster.count_records("auth") > end_count, 8)
    check_promise(has_progress, "50 appends within 8 s", has_progress)
    producer.read_remaining_lines(60)
    values = list(wire.read_values(cluster, 0).values())
    check_equal(len(values), len(set(values)))


@mark_ci
def test_kafkajs_leaves_before_end_of_replacement(cluster):
    check_kafkajs_leaves(cluster, "replace {} --with 4 --yes")


def test_kafkajs_leaves_in_maintenance(cluster):
    check_kafkajs_leaves(cluster, "maintenance start {}")


def count_elections(cluster):
    return sum(node.read_metric("flotilla_elections_total") for node in cluster.nodes.values())


@mark_slow
def test_order_of_switching_producers(cluster):
    """The producers refresh their metadata five times a second. Round trips take 5 ms."""
    cluster.initialize(3, 2)
    cluster.create_topic("auth", 2)
    cluster.wait_for_distinct_leaders()
    delay_packets([1, 2, 3], 0.0025)
    election_count = count_elections(cluster)
    settings = {"topic.metadata.refresh.interval.ms": 200, "linger.ms": 1}
    producers = [
        RecordingProducer(
            cluster,
            "auth",
            range(2),
            settings=settings | {"enable.idempotence": is_idempotent, "client.id": f"c{index}"},
        ).start_load(300)
        for index, is_idempotent in enumerate([True, False, True, False])
    ]
    for _ in range(0 if cluster.is_control else 8):
        group_id = cluster.list_partitions("auth")[0]["group"]
        cluster.run_command(f"move auth:0 --to-group {3 - group_id} --wait")
        time.sleep(1)
    for producer in producers:
        producer.stop_load()
    check_condition(
        count_elections(cluster) == election_count,
        "An election can have made the producers without idempotence repeat records",
    )
    check_equal(list(itertools.chain(*(each.find_violations() for each in producers))), [])
