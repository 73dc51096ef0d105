"""Nodes 4 and 5 reach each other but not the catalog. A control run leaves their links intact."""

import time

from cases.security import create_basic_headers, start_secure_cluster
from harness import users, wire
from harness.drivers import start_kafkajs
from harness.promise import check_equal, mark_slow
from harness.support import poll_until, wait_until


def cut_off_pair(cluster):
    if not cluster.is_control:
        cluster.cut_links([4, 5])


def send_with_kafkajs(node, partition):
    """Returns the acknowledged values."""
    kafkajs = start_kafkajs("kafkajs_send.js", node.get_address("kafka"), "auth", partition)
    kafkajs.read_line()
    kafkajs.write_line()
    return [b"kafkajs"] if kafkajs.read_line().startswith("success") else []


def check_missed_extension(cluster):
    """Both miss `topic extend`. kafkajs knows only node 4, and sends to the new partition."""
    time.sleep(3)
    cut_off_pair(cluster)
    time.sleep(3)
    cluster.run_command("topic extend auth --partitions 2")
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
    check_missed_extension(cluster)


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
