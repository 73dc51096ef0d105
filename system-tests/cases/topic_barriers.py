"""Extensions and deletions by ID, with missing nodes, ACLs and release 0.3."""

import os
import struct
import time

from confluent_kafka import TopicCollection
from confluent_kafka.admin import AdminClient, NewPartitions

from harness import network, releases, users, wire
from harness.drivers import start_kafkajs
from harness.promise import check_equal, check_no_exit, mark_slow
from harness.support import log_event, poll_until, start_thread


def delete_by_ids(node, topic_ids, tls_context=None):
    """Returns the error codes, and whether the response has the name auth."""
    entries = b"".join(b"\0" + topic_id + b"\0" for topic_id in topic_ids)
    body = bytes([0, len(topic_ids) + 1]) + entries + struct.pack(">i", 2000) + b"\0"
    with wire.KafkaConnection(node, 30, tls_context) as connection:
        response = connection.call_api(20, 6, body)
    codes = [struct.unpack_from(">h", response, response.index(i) + 16)[0] for i in topic_ids]
    return codes, b"auth" in response


def get_topic_id(client):
    found = client.describe_topics(TopicCollection(["auth"]))["auth"].result().topic_id
    return struct.pack(">qq", found.get_most_significant_bits(), found.get_least_significant_bits())


def get_partition_count(node):
    """Returns None after an error."""
    try:
        with wire.KafkaConnection(node) as connection:
            body = wire.encode_array([wire.encode_string("auth")]) + b"\1"
            response = connection.call_api(wire.METADATA, 6, body)
    except OSError:
        return None
    error_code, count = struct.unpack_from(">h7xi", response, response.index(b"\0\4auth") - 2)
    return None if error_code else count


@mark_slow
def test_pair_starts_after_extension(cluster):
    """Nodes 4 and 5 are down in an extension, and start cut off, except in a control run."""

    def log_end_of_former_count():
        poll_until(lambda: get_partition_count(node) != 1, 20)
        log_event("node 4 no longer reports 1 partition")

    cluster.initialize(5, 1)
    cluster.create_topic("auth")
    time.sleep(3)
    cluster.stop_nodes([4, 5])
    cluster.run_command("topic extend auth --partitions 2")
    if not cluster.is_control:
        cluster.cut_links([4, 5])
    node = cluster.start_node(4)
    cluster.start_node(5)
    partition_count = poll_until(lambda: get_partition_count(node), 15)
    log_event(f"{partition_count=}")
    start_thread(log_end_of_former_count)
    kafkajs = start_kafkajs("kafkajs_send.js", node.get_address("kafka"), "auth", 1)
    kafkajs.read_line()
    kafkajs.write_line()
    result = kafkajs.read_line()
    log_event(f"kafkajs: {result}")
    expected = [b"kafkajs"] if result.startswith("success") else []
    check_equal(list(wire.read_values(cluster, 1).values()), expected)
    check_equal(partition_count or 2, 2)


@mark_slow
def test_mixed_cluster(cluster):
    """Nodes 1 to 3 hold the catalog on 0.3 and are upgraded later. Nodes 5 and 6 stay on 0.3."""
    releases.select_previous_release(cluster, range(1, 7))
    cluster.create_separate_partition()
    releases.upgrade_nodes(cluster, [4])
    node = cluster.nodes[4]
    wire.create_consumer_group(cluster, "group-a", "auth")
    for is_catalog_upgraded in (False, True):
        if is_catalog_upgraded:
            releases.restart_with_current_release(cluster, [1, 2, 3])
            cluster.add_nodes([6])
            cluster.create_topic("auth", 2)
        client = AdminClient({"bootstrap.servers": cluster.get_bootstrap(), "log_level": 0})
        topic_id = get_topic_id(client)
        listing = client.list_consumer_groups().result()
        log_event(f"group_count={len(listing.valid)} errors={listing.errors}")
        cluster.run_command("topic extend auth --partitions 3", node_ids=[4])
        client.create_partitions([NewPartitions("auth", 4)])["auth"].result()
        check_equal([get_partition_count(other) for other in cluster.nodes.values()], [4] * 6)
        cluster.kill_nodes([3, 6])
        cluster.run_command("topic extend auth --partitions 5", node_ids=[4])
        check_equal(delete_by_ids(node, [os.urandom(16) for _ in range(3)]), ([100] * 3, False))
        check_equal(delete_by_ids(node, [os.urandom(16), topic_id]), ([100, 0], True))
        for node_id in (1, 4, 5):
            log_event(f"{node_id=} repeated={delete_by_ids(cluster.nodes[node_id], [topic_id])}")
    check_no_exit(cluster)


@mark_slow
def test_deletion_by_id_without_grant(cluster):
    """The user has no grant before, during and after a deletion whose owner is cut off."""
    cluster.enable_tls()
    cluster.initialize(4, 4, replication_factor=1)
    cluster.create_topic("auth", 4)
    tls_context = users.create_certified_user(cluster, "tenant", "write", "other")
    topic_id = bytes.fromhex(cluster.require_admin("/v1/topics/auth")["topic_id"].replace("-", ""))
    arguments = (cluster.nodes[1], [topic_id, os.urandom(16)], tls_context)
    check_equal(delete_by_ids(*arguments), ([29, 100], False))
    body = {"name": "", "topic_id": cluster.require_admin("/v1/topics/auth")["topic_id"]}
    log_event(f"empty name: {cluster.nodes[1].call_admin('/v1/topics/delete', body)}")
    check_equal(len(cluster.list_partitions("auth")), 4)
    cluster.cut_links([4])
    cluster.try_command("topic delete auth --yes", timeout_seconds=5, node_ids=[1])
    check_equal(delete_by_ids(*arguments), ([7, 100], False))
    network.set_rules([])
    poll_until(lambda: delete_by_ids(*arguments)[0] == [100, 100], 20)
    check_equal(delete_by_ids(*arguments), ([100, 100], False))
