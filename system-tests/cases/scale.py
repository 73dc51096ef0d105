"""A large state causes no election. These cases need idle CPUs, and use 1 GiB heaps."""

import struct
import time

from harness import wire
from harness.librdkafka import FAILOVER_SETTINGS, RecordingProducer
from harness.promise import check_equal, mark_slow, mark_timed
from harness.support import check_condition, wait_until

pytestmark = mark_timed

PARTITIONS_PER_REQUEST = 500


def append_to_partitions(cluster, topic, indexes):
    """Appends one record to each of those partitions of group 1. A retry can store it twice."""

    def send_request(connection):
        results = connection.call_api(wire.PRODUCE, 3, body)[10 + len(topic) : -4]
        return not any(error_code for _, error_code, _, _ in struct.iter_unpack(">ihqq", results))

    body = wire.encode_produce(topic, indexes, wire.encode_batch([b"value"], -1))
    is_stored = wire.try_nodes(cluster, [cluster.get_leader().node_id], 60, send_request)
    check_condition(is_stored, f"An append has failed: first_index={indexes[0]}")


def list_terms(cluster):
    return [group["term"] for group in cluster.get_status()["groups"]]


@mark_slow
def test_move_beside_many_segments(cluster):
    """A group with 120,000 segments, or 1,200 in a control run, hands over 300 partitions."""
    segment_count = 1200 if cluster.is_control else 120_000
    cluster.heap_mb, cluster.java_options = 1536, "-XX:ActiveProcessorCount=4"
    cluster.initialize(3, 2)
    cluster.create_topic("auth", 2)
    cluster.create_topic("wide", 2 * segment_count)
    indexes = [entry["index"] for entry in cluster.list_partitions("wide") if entry["group"] == 1]
    for position in range(0, len(indexes), PARTITIONS_PER_REQUEST):
        append_to_partitions(cluster, "wide", indexes[position : position + PARTITIONS_PER_REQUEST])
    nodes = cluster.nodes.values()
    wait_until(
        "each node has all segments",
        lambda: all(len(node.list_segment_files()) >= len(indexes) for node in nodes),
        300,
        5,
    )
    cluster.wait_for_distinct_leaders()
    producer = RecordingProducer(cluster, "auth", range(2), settings=FAILOVER_SETTINGS)
    producer.start_load(100)
    time.sleep(10)
    earlier_terms = list_terms(cluster)
    names = [f"wide:{index}" for index in indexes[:300]]
    operation_id = cluster.submit_operation(type="move", partitions=names, to_group=2)
    state = cluster.wait_for_operation(operation_id, 300).get("state")
    check_equal((state, list_terms(cluster)), ("succeeded", earlier_terms))
