"""Operations that a recovery interrupts."""

import time

from harness import wire
from harness.promise import check_equal, mark_slow
from harness.support import check_condition, log_event, poll_until, wait_until

SURVIVOR_ID, LOST_IDS = 6, [4, 5]


@mark_slow
def test_shrink_after_recovery_of_both_groups(cluster):
    """Groups 2 and 4 are on nodes 4 to 6. Node 6 misses the handoffs, except in a control run."""
    cluster.initialize(6, 4)
    for group_id in (2, 4):
        voter_ids = cluster.get_group(group_id)["voters"]
        check_condition(voter_ids == [4, 5, 6], f"Group {group_id} has the voters {voter_ids}")
    cluster.create_topic("auth", 12)
    for partition in range(12):
        check_condition(wire.append_values(cluster, partition, [b"first"]), "An append has failed")
    time.sleep(1)
    if not cluster.is_control:
        cluster.kill_nodes([SURVIVOR_ID])
    shrink_id = cluster.submit_operation(type="resize", groups=3, retire_nodes=[])
    wait_until("the handoff", lambda: cluster.get_operation(shrink_id)["handoff_ms"], 15, 0.01)
    cluster.kill_nodes(LOST_IDS)
    if not cluster.is_control:
        cluster.start_nodes([SURVIVOR_ID])
    time.sleep(4)
    for group in cluster.get_status()["groups"]:
        if not group["leader"]:
            cluster.recover_group(group["id"])
    for node_id in LOST_IDS:
        cluster.nodes[node_id].erase_directories("data", "state")
    cluster.start_nodes(LOST_IDS)
    cluster.run_command("partition resume --all")
    cluster.wait_until_healthy()
    operation = cluster.wait_for_operation(shrink_id, 60)
    log_event(f"groups={cluster.get_status()['groups']} problems={cluster.list_problems()}")
    if not cluster.is_control:
        is_explained = "submit the operation again" in str(operation["blocked_reason"])
        check_equal((operation["state"], is_explained), ("cancelled", True))
        shrink_id = cluster.submit_operation(type="resize", groups=3, retire_nodes=[])
    check_equal(cluster.wait_for_operation(shrink_id, 60)["state"], "succeeded")


def list_voter_counts(cluster):
    return [len(group["voters"]) for group in cluster.get_status()["groups"]]


@mark_slow
def test_paused_raise_after_catalog_recovery(cluster):
    """The raise from 3 to 5 is paused. A control run cancels it before the catalog is lost."""
    partition = cluster.create_separate_partition()
    cluster.add_nodes([7])
    cluster.append_megabytes(f"auth:{partition}", 2)
    cluster.run_command("config set max_transfer_rate 256K")
    operation_id = cluster.submit_operation(type="set_replication_factor", replication_factor=5)
    poll_until(lambda: cluster.get_operation(operation_id)["state"] == "running", 10, 0.01)
    action = "cancel" if cluster.is_control else "pause"
    cluster.require_admin(f"/v1/operations/{operation_id}/{action}", {})
    cluster.run_command("config set max_transfer_rate unlimited")
    time.sleep(3)
    check_condition(list_voter_counts(cluster) == [3, 3], "A group has gained a voter")

    cluster.kill_nodes([1, 2])
    time.sleep(4)
    cluster.try_command("group recover catalog --accept-data-loss", timeout_seconds=40)
    cluster.recover_group(1)
    poll_until(cluster.is_healthy, 40)
    time.sleep(10)
    operation = cluster.get_operation(operation_id)
    log_event(f"operation={operation} problems={cluster.list_problems()}")
    check_equal(
        f"state={operation['state']} voter_counts={list_voter_counts(cluster)}",
        "state=cancelled voter_counts=[3, 3]",
    )
