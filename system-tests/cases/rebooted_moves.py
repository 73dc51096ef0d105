"""Without a rollback, reboots close no group and block no move."""

import time

from harness import wire
from harness.promise import check_equal, mark_slow
from harness.support import log_event, poll_until


def initialize_cluster(cluster, node_count, partition_count):
    for node_id in range(1, node_count + 1):
        cluster.get_node(node_id).change_boot_id()
    cluster.initialize(node_count, node_count // 3)
    cluster.create_topic("auth", partition_count)


def reboot_nodes(cluster, node_ids):
    cluster.kill_nodes(node_ids)
    for node_id in node_ids:
        cluster.nodes[node_id].change_boot_id()
    cluster.start_nodes(node_ids)


@mark_slow
def test_move_beside_stopped_group(cluster):
    """The catalog reboots while group 3 has no majority. A control run only restarts it."""
    initialize_cluster(cluster, 9, 3)
    partition = cluster.find_partition("auth", 1)
    cluster.kill_nodes([8, 9])
    if cluster.is_control:
        cluster.kill_nodes([1, 2, 3])
        cluster.start_nodes([1, 2, 3])
    else:
        reboot_nodes(cluster, [1, 2, 3])
    time.sleep(5)
    result = cluster.try_command(f"move auth:{partition} --to-group 2 --wait", timeout_seconds=10)
    cluster.start_nodes([8, 9])
    has_moved = poll_until(lambda: cluster.list_partitions("auth")[partition]["group"] == 2, 20)
    check_equal((result.returncode, has_moved), (0, True))


@mark_slow
def test_reboots_during_moves(cluster):
    """All nodes reboot three times, each time directly after the submission of a move."""
    initialize_cluster(cluster, 6, 12)
    acknowledged = {partition: {} for partition in range(12)}
    names = " ".join(f"auth:{partition}" for partition in acknowledged)
    for index, delay_seconds in enumerate((0.03, 0.1, 0.25)):
        for partition, values in acknowledged.items():
            values |= wire.append_values(cluster, partition, wire.create_values(f"v{index}", 20))
        earlier = cluster.call_admin("/v1/operations")["operations"]
        command = cluster.start_command(f"move {names} --to-group {index % 2 + 1} --wait")
        deadline = time.monotonic() + 15
        while time.monotonic() < deadline:
            operations = cluster.call_admin("/v1/operations")["operations"]
            if len(operations) > len(earlier):
                break
        time.sleep(delay_seconds)
        log_event(
            f"states={[o['state'] for o in cluster.call_admin('/v1/operations')['operations']]}"
        )
        reboot_nodes(cluster, range(1, 7))
        command.communicate("", 40)
        check_equal((command.returncode, poll_until(cluster.is_healthy, 30)), (0, True))
    lost_count = sum(
        wire.count_lost_values(values, wire.read_values(cluster, partition))
        for partition, values in acknowledged.items()
    )
    merges = [
        line for n in cluster.nodes.values() for line in n.find_log_lines("has lost committed")
    ]
    check_equal((sum(map(len, acknowledged.values())), lost_count, merges), (720, 0, []))
