"""Requests and background work within the documented limits never exhaust a node's memory."""

import concurrent.futures
import contextlib
import os
import struct
import threading
import time

from confluent_kafka import KafkaException, TopicPartition

from harness import users, wire
from harness.drivers import JavaAdmin
from harness.librdkafka import create_consumer, create_producer
from harness.promise import check_equal, check_no_exit, mark_slow
from harness.support import check_condition, poll_until

MAX_USER_COUNT = 10_000


@mark_slow
def test_many_users(cluster, load_factor=1):
    """2,000 users get five grants each. Nodes 4 and 5 are outside the catalog."""

    def create_user(index):
        patterns = [f"payments-{index}-{number}" for number in range(5)]
        user = f"service-{index}"
        changes = users.encode_creation(user), users.encode_grants(user, "write", patterns)
        return not cluster.list_exited_ids() and all(
            leader.call_admin("/v1/users", change)[0] == 200 for change in changes
        )

    cluster.enable_tls()
    cluster.initialize(5, 1)
    leader = cluster.nodes[cluster.get_status()["catalog"]["leader"]]
    user_count = 100 if cluster.is_control else 2000 * load_factor
    available_count = MAX_USER_COUNT - len(cluster.require_admin("/v1/users")["users"])
    with concurrent.futures.ThreadPoolExecutor(8 * load_factor) as executor:
        created_count = sum(executor.map(create_user, range(user_count)))
    time.sleep(3)
    check_no_exit(cluster)
    check_equal(created_count, min(user_count, available_count))


@mark_slow
def test_topics_after_many_grants(cluster, load_factor=1):
    """48,000 grants are stored, and 300 topics are then created through a node without replicas."""
    cluster.heap_mb = 1024
    cluster.enable_tls()
    cluster.initialize(4, 1)
    patterns = [f"card-authorizations-{index}" for index in range(4000)]
    for user in (f"service-{index}" for index in range(0 if cluster.is_control else 12)):
        cluster.require_admin("/v1/users", users.encode_creation(user))
        cluster.require_admin("/v1/users", users.encode_grants(user, "read", patterns))
    # These exceed the cluster's limit of 50,000 grants.
    for user in (f"service-{index}" for index in range(12, 12 * load_factor)):
        cluster.require_admin("/v1/users", users.encode_creation(user))
        cluster.call_admin("/v1/users", users.encode_grants(user, "read", patterns))
    topic_count, expected_count = 0, 300 * load_factor
    deadline = time.monotonic() + 300
    while (
        topic_count < expected_count
        and not cluster.list_exited_ids()
        and time.monotonic() < deadline
    ):
        cluster.nodes[4].call_admin("/v1/topics", {"names": [f"topic-{topic_count}"]})
        topic_count += 1
    time.sleep(3)
    check_no_exit(cluster)
    check_equal(topic_count, expected_count)


def test_timestamp_lookups(cluster, load_factor=1):
    """100 consumers look up a timestamp in 16 partitions at once, and retry after a failure."""

    def query_offsets(consumer):
        timestamp = -1 if cluster.is_control else 3999
        queries = [TopicPartition("auth", index, timestamp) for index in range(16)]
        with contextlib.suppress(KafkaException):
            return all(result.offset >= 0 for result in consumer.offsets_for_times(queries, 30))

    def look_up_offsets(consumer):
        consumer.list_topics("auth", timeout=60)
        barrier.wait()
        return bool(poll_until(lambda: query_offsets(consumer), 45 * load_factor, 1))

    cluster.initialize(3, 1)
    cluster.create_topic("auth", 16)
    producer = create_producer(cluster, {"linger.ms": 1000, "compression.type": "gzip"})
    producer.list_topics("auth")
    for partition in range(16):
        for timestamp in range(1000, 4000):
            producer.produce(
                "auth", os.urandom(150).hex(), partition=partition, timestamp=timestamp
            )
        check_condition(not producer.flush(60), "The appends have timed out")
    consumers = [create_consumer(cluster, "a") for _ in range(100 * load_factor)]
    barrier = threading.Barrier(len(consumers))
    with concurrent.futures.ThreadPoolExecutor(len(consumers)) as executor:
        answered_count = sum(executor.map(look_up_offsets, consumers))
    check_no_exit(cluster)
    check_equal(answered_count, len(consumers))


@mark_slow
def test_offset_fetch_for_all_groups(cluster):
    """One call asks for 800 groups with 4,000 offsets each. A control run asks for 10 per call."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth", 4000)
    for index in range(800):
        wire.create_consumer_group(cluster, f"group-{index}", "auth", 4000)
    result = JavaAdmin(cluster).try_command(f"count-offsets {10 if cluster.is_control else 800}")
    check_no_exit(cluster)
    check_equal(result, str(800 * 4000))


def test_waiting_fetches(cluster, load_factor=1):
    """1,200 connections each wait for records of 4,000 empty partitions."""
    partition_count = 100 if cluster.is_control else 4000
    cluster.initialize(3, 1)
    cluster.create_topic("auth", partition_count)
    leader, connections = cluster.get_leader(), []
    body = wire.encode_fetch("auth", range(partition_count), 0, 20_000)
    for _ in range(1200 * load_factor):
        with contextlib.suppress(OSError):
            connections.append(wire.KafkaConnection(leader, 40))
            connections[-1].send_request(wire.FETCH, 4, body)
            time.sleep(0.005 / load_factor)
    poll_until(cluster.list_exited_ids, 20)
    poll_until(lambda: cluster.list_exited_ids() or leader.is_live(), 35)
    check_no_exit(cluster)


@mark_slow
def test_authorizer_cache(cluster, load_factor=1):
    """300 connections stay open after one Produce each, which names 4,000 absent topics."""
    cluster.enable_tls()
    cluster.initialize(3, 1)
    context = users.create_certified_user(cluster, "tenant", "write", "tenant-*")
    prefix = "denied" if cluster.is_control else "tenant"
    topics = [
        wire.encode_string(f"{prefix}-{index:0240}") + struct.pack(">iii", 1, 0, 0)
        for index in range(4000)
    ]
    body, connections = struct.pack(">hhi", -1, -1, 30_000) + wire.encode_array(topics), []
    try:
        for _ in range(300 * load_factor):
            connections.append(wire.KafkaConnection(cluster.nodes[1], 90, context))
            connections[-1].call_api(wire.PRODUCE, 3, body)
    except OSError:
        poll_until(cluster.list_exited_ids, 30)
    check_no_exit(cluster)


def test_unread_metadata(cluster, load_factor=1):
    """1,000 connections request the Metadata of 20,000 partitions, and do not read it."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth", 20_000)
    leader = cluster.get_leader()
    time.sleep(3)
    connection_count = 5 if cluster.is_control else 1000 * load_factor
    connections = [wire.KafkaConnection(leader) for _ in range(connection_count)]
    for connection in connections:
        with contextlib.suppress(OSError):
            connection.send_request(
                wire.METADATA, 1, wire.encode_array([wire.encode_string("auth")])
            )
    time.sleep(10)
    check_no_exit(cluster)
    check_equal(f"error_count={len(leader.find_log_lines('OutOfMemoryError'))}", "error_count=0")


def test_catch_up_in_many_groups(cluster, load_factor=1):
    """One node is paused for 10 s while each of 24 groups takes batches of 1 MB."""

    def append_batches(duration_seconds):
        for index in range(duration_seconds * 15 * load_factor):
            # The producer's queue holds 1 GiB.
            while len(producer) >= 1000:
                producer.poll(0.05)
            producer.produce("auth", value, partition=index % group_count)
            producer.poll(0)
            time.sleep(1 / 15 / load_factor)

    cluster.heap_mb, value = 128, os.urandom(990_000)
    group_count = 4 if cluster.is_control else 24 * load_factor
    cluster.initialize(3, group_count)
    cluster.create_topic("auth", group_count)
    settings = {"socket.timeout.ms": 3000, "topic.metadata.refresh.interval.ms": 1000}
    producer = create_producer(cluster, settings, [1, 2])
    append_batches(3)
    cluster.nodes[3].pause_process()
    append_batches(10)
    cluster.nodes[3].resume_process()
    append_batches(15)
    producer.flush(30)
    poll_until(lambda: cluster.list_exited_ids() or cluster.is_healthy(), 60)
    check_no_exit(cluster)


def test_large_creation(cluster, load_factor=1):
    """A topic of 400,000 partitions, which is below the cluster's limit, is created or refused."""
    cluster.initialize(3, 1)
    cluster.create_topic("orders")
    partition_count = 400 if cluster.is_control else 400_000 * load_factor
    cluster.try_command(f"topic create large --partitions {partition_count}")
    time.sleep(20)
    exit_status = cluster.try_command("append orders", "x\n").returncode
    check_no_exit(cluster)
    check_equal(f"exit_status={exit_status}", "exit_status=0")


def list_long_partition_names(cluster):
    """Creates a topic whose partitions take 2.5 MB in a move."""
    topic = "t" * 249
    cluster.create_topic(topic, 10_000)
    return [f"{topic}:{index}" for index in range(100 if cluster.is_control else 10_000)]


def submit_moves(cluster, names, group_id, move_count):
    """Returns the responses, which end with the exit of a node."""
    body = {"spec": {"type": "move", "partitions": names, "to_group": group_id}}
    return [
        cluster.call_admin("/v1/operations", body)
        for _ in range(move_count)
        if not cluster.list_exited_ids()
    ]


def test_finished_large_moves(cluster):
    """120 moves name 10,000 partitions that are in their destination already."""
    cluster.initialize(3, 1)
    responses = submit_moves(cluster, list_long_partition_names(cluster), 1, 120)
    check_no_exit(cluster)
    check_equal("operation_id" in responses[-1], True)


def test_queued_large_moves(cluster):
    """99 moves of 10,000 partitions are submitted behind a paused one."""
    cluster.initialize(3, 2)
    names = list_long_partition_names(cluster)
    operation_id = cluster.submit_operation(type="move", partitions=names, to_group=2)
    cluster.require_admin(f"/v1/operations/{operation_id}/pause", {})
    submit_moves(cluster, names, 1, 99)
    check_no_exit(cluster)


@mark_slow
def test_forwarded_appends_of_many_nodes(cluster):
    """Clients of 13 nodes send batches of 1 MB for one leader, whose group has slow disks."""

    def send_batches(node):
        with contextlib.suppress(OSError), wire.KafkaConnection(node, 20) as connection:
            while time.monotonic() < deadline:
                for _ in range(7):
                    connection.send_request(wire.PRODUCE, 7, body)
                for _ in range(7):
                    connection.read_response()

    cluster.initialize(14, 1)
    cluster.run_command("topic create auth --retention-bytes 64M")
    leader = cluster.get_leader()
    batch = wire.encode_batch([os.urandom(1_048_400)], -1, is_kafkajs=True)
    body = wire.encode_produce("auth", [0], batch)
    for node in cluster.list_followers():
        cluster.before_kill.callback(node.delay_wal_syncs(300).kill)
    other_nodes = [node for node in cluster.nodes.values() if node is not leader]
    deadline = time.monotonic() + 20
    with concurrent.futures.ThreadPoolExecutor(52) as executor:
        list(executor.map(send_batches, ([leader] * 13 if cluster.is_control else other_nodes) * 4))
    check_no_exit(cluster)


def add_producers(leader, indexes, producer_count):
    """Each producer appends once to those partitions of auth, in pipelines of 10 requests."""
    with wire.KafkaConnection(leader, 30) as connection:
        for _ in range(producer_count // 10):
            for producer_id in [connection.allocate_producer_id() for _ in range(10)]:
                batch = wire.encode_batch([b"value"], producer_id)
                connection.send_request(
                    wire.PRODUCE, 3, wire.encode_produce("auth", indexes, batch)
                )
            for _ in range(10):
                connection.read_response()


@mark_slow
def test_replicas_with_many_producers(cluster):
    """One node is to take the replicas of eight others, which are all near their producer limit."""
    cluster.initialize(9, 9, replication_factor=1)
    cluster.create_topic("auth", 9000)
    for group_id in range(1, 10):
        indexes = [p["index"] for p in cluster.list_partitions("auth") if p["group"] == group_id]
        add_producers(cluster.get_leader(group_id), indexes, 45 if cluster.is_control else 450)
    operation_id = cluster.submit_operation(type="retire_nodes", nodes=list(range(2, 10)))
    poll_until(
        lambda: (
            cluster.list_exited_ids()
            or cluster.get_operation(operation_id).get("state") == "succeeded"
        ),
        60,
    )
    check_no_exit(cluster)
