"""Nodes 4 and 5 reach each other but not the catalog. A control run leaves their links intact."""

import struct
import time

from cases.security import create_basic_headers, start_secure_cluster
from harness import network, users, wire
from harness.drivers import start_kafkajs
from harness.promise import check_equal, check_promise, mark_expected_failure, mark_slow
from harness.support import poll_until, wait_until


def cut_off_pair(cluster):
    if not cluster.is_control:
        cluster.cut_links([4, 5])


def send_with_kafkajs(node, *partitions):
    """Returns the acknowledged values."""
    kafkajs = start_kafkajs("kafkajs_send.js", node.get_address("kafka"), "auth", *partitions)
    kafkajs.read_line()
    kafkajs.write_line()
    return [b"kafkajs"] if kafkajs.read_line().startswith("success") else []


def check_missed_extension(cluster, is_refusal_allowed=False):
    """Both miss `topic extend`. kafkajs knows only node 4, and sends to the new partition."""
    time.sleep(3)
    cut_off_pair(cluster)
    time.sleep(3)
    command = "topic extend auth --partitions 2"
    if not is_refusal_allowed or cluster.is_control:
        cluster.run_command(command)
    elif cluster.try_command(command).returncode:
        check_equal(len(cluster.list_partitions("auth")), 1)
        check_equal(send_with_kafkajs(cluster.nodes[4], 0), [b"kafkajs"])
        network.set_rules([])
        cluster.run_command(command)
    expected = send_with_kafkajs(cluster.nodes[4], 1)
    check_equal(list(wire.read_values(cluster, 1).values()), expected)


@mark_slow
def test_partition_count(cluster):
    cluster.initialize(5, 1)
    cluster.create_topic("auth")
    check_missed_extension(cluster)


@mark_slow
def test_partition_count_at_owner(cluster):
    """The pair is a majority of the topic's only owner, so it must keep giving routes."""
    cluster.initialize(6, 2)
    cluster.create_topic("auth")
    if cluster.list_partitions("auth")[0]["group"] != 2:
        cluster.run_command("move auth:0 --to-group 2 --wait")
    check_missed_extension(cluster, is_refusal_allowed=True)


@mark_slow
def test_partition_count_at_other_group(cluster):
    """The pair is a majority of a group that does not own the topic."""
    cluster.initialize(6, 2)
    cluster.create_topic("auth")
    if cluster.list_partitions("auth")[0]["group"] != 1:
        cluster.run_command("move auth:0 --to-group 1 --wait")
    check_missed_extension(cluster, is_refusal_allowed=True)


@mark_expected_failure
def test_partition_count_in_listing(cluster):
    """Node 4 gets the request with which kafka-python lists all topics."""
    cluster.initialize(5, 1)
    cluster.create_topic("auth")
    time.sleep(3)
    cut_off_pair(cluster)
    cluster.run_command("topic extend auth --partitions 2", node_ids=[1])
    with wire.KafkaConnection(cluster.nodes[4], 30) as connection:
        response = connection.call_api(wire.METADATA, 1, struct.pack(">i", -1))
    topic_offset = response.index(b"\0\4auth") - 2
    error_code, partition_count = struct.unpack_from(">h7xi", response, topic_offset)
    check_promise(
        error_code or partition_count == 2, "an error or 2 partitions", f"{partition_count=}"
    )


@mark_slow
def test_routes_of_spare_node_without_catalog(cluster):
    """Node 7 has no replica, and is on the side of the topic's owner. kafkajs knows only it."""
    partition = cluster.create_separate_partition()
    cluster.add_nodes([7])
    time.sleep(3)
    if not cluster.is_control:
        cluster.cut_links([4, 5, 7])
    time.sleep(10)
    check_equal(send_with_kafkajs(cluster.nodes[7], partition), [b"kafkajs"])


@mark_slow
@mark_expected_failure
def test_kafkajs_call_for_both_sides(cluster):
    """Each side has the majority of one of the topic's two owners. kafkajs reaches all nodes."""
    cluster.create_separate_partition()
    cut_off_pair(cluster)
    time.sleep(10)
    check_equal(send_with_kafkajs(cluster.nodes[4], 0, 1), [b"kafkajs"])


@mark_slow
@mark_expected_failure
def test_deleted_user(cluster):
    def get_http_status():
        return node.call_admin("/metrics", None, 30, cluster.create_tls_context(), headers)[0]

    start_secure_cluster(cluster, 5)
    node, password = cluster.nodes[4], "correct-horse-battery"
    headers = create_basic_headers("former", password)
    cluster.require_admin("/v1/users", users.encode_creation("former", "operator", password))
    wait_until("node 4 accepts the user", lambda: get_http_status() == 200, 30)
    cut_off_pair(cluster)
    cluster.require_admin("/v1/users", {"change": {"type": "delete_user", "user": "former"}})
    is_refused = poll_until(lambda: get_http_status() in (401, 503), 60, 1)
    check_equal(f"{is_refused=}", "is_refused=True")
