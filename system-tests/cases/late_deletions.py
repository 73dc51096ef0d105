"""A DeleteRecords request that has failed deletes no record that is appended later."""

import struct
import time

from harness import wire
from harness.drivers import start_java, start_kafkajs
from harness.librdkafka import RecordingProducer
from harness.packet_delay import delay_packets
from harness.promise import check_equal, mark_ci, mark_slow
from harness.support import check_condition, log_event, poll_until, wait_until

DELETE_RECORDS = 21
END_OFFSET = -1
RECORD_COUNT = 1000


def encode_deletion(offset):
    return wire.encode_topic("auth", [struct.pack(">iq", 0, offset)]) + struct.pack(">i", 30_000)


def delete_records(node):
    """Deletes auth:0 up to its end offset. Returns the start offset and the error code."""
    with wire.KafkaConnection(node, 30) as connection:
        response = connection.call_api(DELETE_RECORDS, 0, encode_deletion(END_OFFSET))
    return struct.unpack_from(">qh", response, 22)


def append_records(cluster):
    RecordingProducer(cluster, "auth").append_records(RECORD_COUNT)


def create_partition(cluster):
    cluster.initialize(3, 1)
    cluster.create_topic("auth")


def check_later_records(cluster, observation_seconds, first_offset=0):
    def count_records():
        """Offsets do not count the records of a recreated topic, which begins with a gap."""
        start_offset = cluster.list_partitions("auth")[0]["start_offset"]
        return cluster.count_records("auth") - max(0, first_offset - (start_offset or 0))

    poll_until(lambda: count_records() != RECORD_COUNT, observation_seconds, 0.5)
    time.sleep(2)
    log_event(cluster.list_partitions("auth"))
    check_equal(f"record_count={count_records()}", f"record_count={RECORD_COUNT}")


def end_pause(cluster, node):
    """A control run kills the node, which discards the request."""
    if cluster.is_control:
        cluster.kill_nodes([node.node_id])
        cluster.start_nodes([node.node_id])
    else:
        node.resume_process()


def call_driver(driver, line=""):
    driver.write_line(line)
    log_event(f"driver: {(result := driver.read_line())}")
    return result


@mark_slow
def test_kafkajs_at_paused_node(cluster):
    """kafkajs times out at a paused node, and its retry at another node succeeds."""
    create_partition(cluster)
    append_records(cluster)
    driver = start_kafkajs("kafkajs_record_deleter.js", cluster.get_bootstrap())
    host = call_driver(driver, "wait")
    node = next(node for node in cluster.nodes.values() if node.host == host)
    node.pause_process()
    if call_driver(driver) != "ok":
        other_driver = start_kafkajs("kafkajs_record_deleter.js", cluster.get_bootstrap())
        check_condition(call_driver(other_driver) == "ok", "The retry has failed")
    append_records(cluster)
    end_pause(cluster, node)
    check_later_records(cluster, 15)


@mark_slow
def test_java_at_paused_leader(cluster):
    """The Java client times out at a paused leader, and exits. Another one repeats the call."""
    create_partition(cluster)
    driver = start_java("RecordDeleter.java", cluster.get_bootstrap())

    def abandon_call():
        """Returns None if the client has learned of a new leader before it sent the request."""
        cluster.wait_until_healthy()
        append_records(cluster)
        check_condition(call_driver(driver).startswith("ok"), "The first deletion has failed")
        append_records(cluster)
        leader = cluster.get_leader()
        leader.pause_process()
        if "TimeoutException" in call_driver(driver):
            return leader
        return leader.resume_process()

    node = wait_until("a call times out", abandon_call, 120)
    driver.read_remaining_lines(60)
    driver = start_java("RecordDeleter.java", cluster.get_bootstrap())
    check_condition(call_driver(driver).startswith("ok"), "The retry has failed")
    driver.read_remaining_lines(60)
    append_records(cluster)
    end_pause(cluster, node)
    check_later_records(cluster, 15)


@mark_ci
def test_recreated_topic_at_paused_node(cluster):
    """The request names the end of a topic that is then deleted, and its client has left."""
    create_partition(cluster)
    append_records(cluster)
    node = cluster.list_followers()[0]
    with wire.KafkaConnection(node) as connection:
        connection.call_api(wire.API_VERSIONS, 0, b"")
        node.pause_process()
        connection.send_request(DELETE_RECORDS, 0, encode_deletion(END_OFFSET))
        time.sleep(2)
    cluster.run_command("topic delete auth --yes")
    cluster.create_topic("auth")
    first_offset = cluster.list_partitions("auth")[0]["end_offset"]
    append_records(cluster)
    end_pause(cluster, node)
    check_later_records(cluster, 15, first_offset)


@mark_slow
def test_delayed_peer_message(cluster):
    """Packets between the leader and node 4, which has no replica, are delayed by 8 s.

    A control run drops them. Node 4 still reaches the catalog's leader.
    """
    create_partition(cluster)
    cluster.add_nodes([4])
    catalog_leader_id = cluster.get_status()["catalog"]["leader"]
    if cluster.get_leader().node_id == catalog_leader_id:
        cluster.run_command(f"node maintenance start {catalog_leader_id} --wait")
        cluster.run_command(f"node maintenance stop {catalog_leader_id} --wait")
    leader = cluster.get_leader()
    check_condition(delete_records(cluster.nodes[4]) == (0, 0), "The first deletion has failed")
    append_records(cluster)
    if cluster.is_control:
        cluster.cut_links([4], [leader.node_id])
    else:
        delay_packets([4, leader.node_id], 8)
    log_event(result := delete_records(cluster.nodes[4]))
    check_condition(result[1], "The deletion at node 4 has not failed")
    check_condition(delete_records(leader) == (RECORD_COUNT, 0), "The retry has failed")
    values = wire.create_values("later", RECORD_COUNT)
    check_condition(wire.append_values(cluster, 0, values, 2, [leader.node_id]), "Appends fail")
    check_later_records(cluster, 15)
