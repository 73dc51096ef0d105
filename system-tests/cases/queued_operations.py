"""Queued operations neither contradict nor hold those that overtake them.

Groups 1, 2 and 3 are on nodes 1 to 3, 4 to 6 and 7 to 9. A shrink drops group 3.
"""

from harness import releases
from harness.bench import NO_READERS, Bench
from harness.promise import check_equal, check_no_exit, mark_slow
from harness.support import check_condition, log_event, poll_until, wait_until

STOPPED_IDS = [5, 6]
# Exceeds the 60 s after which an operation that cannot be planned fails.
MOVE_TIMEOUT_SECONDS = 90


def queue_shrink_behind_stopped_group(cluster, pauses_nodes=False):
    """Returns the IDs of a replacement in group 2, which then loses its quorum, and of a shrink."""
    cluster.initialize(9, 3)
    cluster.add_nodes([10])
    check_condition(cluster.get_group(2)["voters"] == [4, 5, 6], "Unexpected voters of group 2")
    flags = f"--rate 4500 --partitions 60 --clients 6 --zipf 0 --timeout 2s {NO_READERS}"
    Bench(cluster, "load", flags).wait_for_steady_phase()
    replacement_id = cluster.submit_operation(type="replace_node", node=4, with_node=10)
    shrink_id = cluster.submit_operation(type="resize", groups=2, retire_nodes=[])
    if pauses_nodes:
        for node_id in STOPPED_IDS:
            cluster.nodes[node_id].pause_process()
    else:
        cluster.kill_nodes(STOPPED_IDS)
    wait_until("group 2 has no leader", lambda: not cluster.get_group(2)["leader"], 20)
    check_condition(cluster.get_operation(shrink_id)["state"] == "pending", "The shrink has begun")
    return replacement_id, shrink_id


def start_overtaking_move(cluster):
    """Moves the partitions of group 1 to group 3. They move in waves, because group 1 is busy."""
    partitions = cluster.list_partitions("bench")
    names = [f"bench:{entry['index']}" for entry in partitions if entry["group"] == 1]
    move_id = cluster.submit_operation(type="move", partitions=names, to_group=3)
    wait_until("the move runs", lambda: cluster.get_operation(move_id)["state"] == "running", 20)
    return move_id


def log_operations(cluster):
    log_event(f"operations={cluster.call_admin('/v1/operations')}")


@mark_slow
def test_paused_move_to_dropped_group(cluster):
    """The operator pauses the move while group 2 returns. A control run does not pause it."""
    _, shrink_id = queue_shrink_behind_stopped_group(cluster)
    move_id = start_overtaking_move(cluster)
    if cluster.is_control:
        cluster.wait_for_operation(move_id, 60)
    else:
        cluster.require_admin(f"/v1/operations/{move_id}/pause", {})
    cluster.start_nodes(STOPPED_IDS)
    cluster.wait_for_operation(shrink_id, 45)
    log_operations(cluster)
    cluster.call_admin(f"/v1/operations/{move_id}/resume", {})
    poll_until(cluster.list_exited_ids, 10)
    check_no_exit(cluster)
    check_equal(
        [cluster.wait_for_operation(item, 60).get("state") for item in (move_id, shrink_id)],
        ["succeeded", "succeeded"],
    )


@mark_slow
def test_running_move_to_dropped_group(cluster):
    """Group 2 returns while the move runs its waves, or in a control run after the move."""
    replacement_id, shrink_id = queue_shrink_behind_stopped_group(cluster, pauses_nodes=True)
    move_id = start_overtaking_move(cluster)
    if cluster.is_control:
        cluster.wait_for_operation(move_id, 60)
    for node_id in STOPPED_IDS:
        cluster.nodes[node_id].resume_process()
    cluster.call_admin(f"/v1/operations/{replacement_id}/cancel", {})
    state = cluster.wait_for_operation(shrink_id, 60).get("state")
    log_operations(cluster)
    log_event(f"groups={cluster.get_status().get('groups')} problems={cluster.list_problems()}")
    check_equal(
        f"shrink={state} exited_nodes={cluster.list_exited_ids()}",
        "shrink=succeeded exited_nodes=[]",
    )


@mark_slow
def test_upgrade_of_catalog_with_dropped_destination(cluster):
    """Release 0.4 drops the destination of a paused move, whose resumption stops its leaders."""
    releases.select_previous_release(cluster, range(1, 11), format_version=4)
    _, shrink_id = queue_shrink_behind_stopped_group(cluster)
    move_id = start_overtaking_move(cluster)
    cluster.require_admin(f"/v1/operations/{move_id}/pause", {})
    cluster.start_nodes(STOPPED_IDS)
    state = cluster.wait_for_operation(shrink_id, 90)["state"]
    check_condition(state == "succeeded", f"The shrink is {state}")
    cluster.call_admin(f"/v1/operations/{move_id}/resume", {})
    wait_until("two leaders exit", lambda: len(cluster.list_exited_ids()) >= 2, 20)

    releases.restart_with_current_release(cluster, [1, 2, 3])

    check_equal(cluster.wait_for_operation(move_id, 30).get("state"), "cancelled")
    check_no_exit(cluster)


@mark_slow
def test_move_behind_queued_resize(cluster):
    """Group 2 loses its quorum while a growth is queued, or in a control run after its start."""
    cluster.initialize(9, 3)
    cluster.add_nodes([10])
    check_condition(cluster.get_group(2)["voters"] == [4, 5, 6], "Unexpected voters of group 2")
    cluster.create_topic("auth", 60)
    cluster.append_megabytes(f"auth:{cluster.find_partition('auth', 3)}", 3)
    cluster.run_command("config set max_transfer_rate 256K")
    replacement_id = cluster.submit_operation(type="replace_node", node=9, with_node=10)
    growth_id = cluster.submit_operation(type="resize", groups=4, retire_nodes=[])
    if cluster.is_control:
        wait_until("the growth", lambda: cluster.get_operation(growth_id)["state"] == "running", 60)
    cluster.kill_nodes([5, 6])
    cluster.run_command("config set max_transfer_rate unlimited")
    state = cluster.wait_for_operation(replacement_id, 60)["state"]
    check_condition(state == "succeeded", f"The replacement in group 3 is {state}")

    partition = f"auth:{cluster.find_partition('auth', 1)}"
    move_id = cluster.submit_operation(type="move", partitions=[partition], to_group=3)
    move = cluster.wait_for_operation(move_id, MOVE_TIMEOUT_SECONDS)
    log_event(f"growth={cluster.get_operation(growth_id)}")
    check_equal(
        f"state={move['state']} blocked_reason={move['blocked_reason']}",
        "state=succeeded blocked_reason=None",
    )
