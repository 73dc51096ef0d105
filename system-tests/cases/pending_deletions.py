"""A topic that a deletion reports as absent acknowledges no append, and its name is free."""

import struct
import uuid

from confluent_kafka import TopicCollection
from confluent_kafka.admin import AdminClient

from harness import wire
from harness.promise import check_promise
from harness.support import check_condition, log_event, wait_until

DELETE_TOPICS = 20


def test_retry_by_name(cluster):
    """The owner is cut off from the catalog, except in a control run."""
    partition = cluster.create_separate_partition()
    wait_until("an append succeeds", lambda: wire.append_values(cluster, partition, [b"a"]), 20)
    if not cluster.is_control:
        cluster.cut_links([4, 5, 6])
    results = [cluster.nodes[1].call_admin("/v1/topics/delete", {"name": "auth"}) for _ in range(2)]
    log_event(f"results={results}")
    cluster.try_command("topic delete auth --yes", node_ids=[1])
    acknowledged = wire.append_values(cluster, partition, [b"b"], 2, [4, 5, 6])
    creation = cluster.nodes[1].call_admin("/v1/topics", {"names": ["auth"], "partition_count": 1})
    check_promise(
        results[1][0] == 503 or (not acknowledged and creation[0] == 200),
        "status 503 for the retry, or no acknowledgment and a free name",
        f"statuses={[result[0] for result in results]} {acknowledged=} creation={creation[0]}",
    )


def test_retry_by_id(cluster):
    """The owner is cut off from the catalog, except in a control run."""

    def delete_by_id():
        body = b"\0\2\0" + topic_id + b"\0" + struct.pack(">i", 3000) + b"\0"
        with wire.KafkaConnection(cluster.nodes[1], 30) as connection:
            response = connection.call_api(DELETE_TOPICS, 6, body)
        return struct.unpack_from(">h", response, response.index(topic_id) + 16)[0]

    partition = cluster.create_separate_partition()
    check_condition(wire.append_values(cluster, partition, [b"a"]), "the first append failed")
    client = AdminClient({"bootstrap.servers": cluster.get_bootstrap()})
    found_id = client.describe_topics(TopicCollection(["auth"]))["auth"].result().topic_id
    topic_id = struct.pack(
        ">qq", found_id.get_most_significant_bits(), found_id.get_least_significant_bits()
    )
    if not cluster.is_control:
        cluster.cut_links([4, 5, 6])
    codes = [delete_by_id() for _ in range(2)]
    acknowledged = wire.append_values(cluster, partition, [b"b"], 2, [4, 5, 6])
    check_promise(
        codes[1] == 7 or not acknowledged,
        "REQUEST_TIMED_OUT for the retry, or no acknowledgment",
        f"{codes=} {acknowledged=} topic_id={uuid.UUID(bytes=topic_id)}",
    )
