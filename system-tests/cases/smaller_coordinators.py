"""The committed offsets of a coordinator with a larger heap do not stop its successor."""

import struct

from harness import wire
from harness.promise import check_equal, check_no_exit, check_promise, mark_slow
from harness.support import check_condition, log_event, poll_until, wait_until

PARTITION_COUNT = 100
METADATA = wire.encode_string("\N{GREEK SMALL LETTER MU}" * 4000)
GROUP_COUNT = 512


def commit_offsets(connection, group_id):
    """Returns whether the group has committed 800 kB."""
    partitions = [struct.pack(">iqi", index, 0, -1) + METADATA for index in range(PARTITION_COUNT)]
    body = wire.encode_string(group_id) + struct.pack(">ihh", -1, 0, -1)
    response = connection.call_api(
        wire.OFFSET_COMMIT, 7, body + wire.encode_topic("auth", partitions)
    )
    return not any(error for _, error in struct.iter_unpack(">ih", response[14 + len("auth") :]))


def restart_node(cluster, heap_mb):
    cluster.stop_nodes([1])
    cluster.heap_mb = heap_mb
    cluster.start_nodes([1])


@mark_slow
def test_offsets_beyond_heap(cluster):
    """A heap of 1 GiB is filled with offsets. The node restarts with 192 MiB, or 1 GiB in a
    control run, and then with 1 GiB again."""

    def list_served_groups(group_ids):
        with wire.KafkaConnection(cluster.nodes[1], 30) as connection:
            return [group_id for group_id in group_ids if commit_offsets(connection, group_id)]

    cluster.heap_mb = 1024
    cluster.initialize(1, 1)
    cluster.create_topic("auth", PARTITION_COUNT)
    with wire.KafkaConnection(cluster.nodes[1]) as connection:
        wait_until("a coordinator exists", lambda: connection.find_coordinator("group-0"), 30)
    wait_until("the coordinator serves", lambda: list_served_groups(["group-0"]), 30)
    group_ids = list_served_groups(f"group-{index}" for index in range(GROUP_COUNT))
    log_event(f"group_count={len(group_ids)}")
    check_condition(len(group_ids) > GROUP_COUNT / 2, "The coordinator has refused the offsets")
    restart_node(cluster, 1024 if cluster.is_control else 192)
    poll_until(cluster.list_exited_ids, 15)
    check_no_exit(cluster)
    wire.append_values(cluster, 0, [b"value"])
    served_count = len(list_served_groups(group_ids))
    log_event(f"{served_count=} problems={cluster.list_problems()}")
    check_no_exit(cluster)
    check_promise(served_count > 0, "the groups that fit are served", served_count)
    check_promise(
        served_count == len(group_ids) or cluster.count_problems("consumer_group_limit"),
        "the other groups are reported",
        cluster.list_problems(),
    )
    restart_node(cluster, 1024)
    cluster.wait_until_healthy()
    check_equal(list_served_groups(group_ids), group_ids)
