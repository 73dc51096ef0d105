"""An operation finishes or is refused, and the cluster heals, whatever else has failed."""

import time

from harness.file_systems import LoopFileSystem
from harness.librdkafka import FAILOVER_SETTINGS, RecordingProducer
from harness.promise import check_equal, check_promise, mark_slow
from harness.support import poll_until, wait_until


def check_success(cluster, operation_id, timeout_seconds):
    operation = cluster.wait_for_operation(operation_id, timeout_seconds)
    check_promise(
        operation["state"] == "succeeded",
        f"the operation succeeds within {timeout_seconds} s",
        f"state={operation['state']} blocked_reason={operation['blocked_reason']}",
    )


def create_slow_history(cluster, spare_ids, group_count=1):
    """Creates a group whose copy takes 40 s."""
    cluster.initialize(3, group_count)
    cluster.add_nodes(spare_ids)
    cluster.create_topic("auth")
    cluster.append_megabytes("auth", 40)
    cluster.run_command("config set max_transfer_rate 1M")


def wait_for_learner(cluster):
    wait_until("node 4 is a learner", lambda: cluster.get_group()["learners"] == [4], 30)


@mark_slow
def test_shrink_with_hung_disk(cluster):
    """The disk of a follower of the remaining group hangs. A control run kills that follower."""
    disks = {node_id: LoopFileSystem(cluster, node_id, 1024) for node_id in range(1, 8)}
    cluster.initialize(7, 2)
    cluster.create_topic("auth", 4)
    cluster.run_command("config set dead_node_delay 30s")
    producer = RecordingProducer(cluster, "auth", range(4), settings=FAILOVER_SETTINGS)
    producer.start_load(100)
    time.sleep(5)
    node_id = cluster.list_followers()[-1].node_id
    if cluster.is_control:
        cluster.kill_nodes([node_id])
    else:
        disks[node_id].freeze_writes()
    time.sleep(8)
    check_success(cluster, cluster.submit_operation(type="resize", groups=1), 60)
    check_success(cluster, cluster.submit_operation(type="retire_nodes", nodes=[node_id]), 90)
    disks[node_id].resume_writes()
    check_equal(producer.stop_load().find_violations(), [])


@mark_slow
def test_spare_with_hung_disk(cluster):
    """Node 3 dies. The disk of spare node 4 hangs, and node 5 is a healthy spare."""

    def is_replaced():
        status = cluster.get_status()
        return all(3 not in group["voters"] for group in [status["catalog"], *status["groups"]])

    disk = LoopFileSystem(cluster, 4, 1024)
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    RecordingProducer(cluster, "auth").start_load(100)
    cluster.add_nodes([4, 5])
    cluster.run_command("config set dead_node_delay 10s")
    time.sleep(3)
    if not cluster.is_control:
        disk.freeze_writes()
    cluster.kill_nodes([3])
    check_promise(poll_until(is_replaced, 120), "node 3 is replaced", cluster.list_problems())


@mark_slow
def test_replacement_of_single_voter(cluster):
    cluster.initialize(2, 2, replication_factor=2 if cluster.is_control else 1)
    cluster.add_nodes([3])
    cluster.create_topic("auth", 2)
    for partition in ("auth:0", "auth:1"):
        cluster.run_command(f"append {partition}", input_text="a\nb\n")
    check_success(cluster, cluster.submit_operation(type="replace_node", node=2, with_node=3), 90)


@mark_slow
def test_voter_dies_during_replacement(cluster):
    """Node 4 replaces node 1, and node 2 dies meanwhile. A control run has no operation."""
    create_slow_history(cluster, [4])
    cluster.run_command("config set dead_node_delay 10s")
    if not cluster.is_control:
        cluster.submit_operation(type="replace_node", node=1, with_node=4)
        wait_for_learner(cluster)
    cluster.kill_nodes([2])
    cluster.run_command("config set max_transfer_rate default")
    is_replaced = poll_until(lambda: 2 not in cluster.get_group()["voters"], 90)
    check_promise(is_replaced, "node 2 is replaced within 90 s", cluster.get_group())


@mark_slow
def test_replacement_behind_paused_operation(cluster):
    """A retirement is paused while its learner copies, or in a control run cancelled."""
    create_slow_history(cluster, [4])
    operation_id = cluster.submit_operation(type="retire_nodes", nodes=[1])
    wait_for_learner(cluster)
    cluster.run_command(f"operation {'cancel' if cluster.is_control else 'pause'} {operation_id}")
    cluster.add_nodes([5])
    cluster.run_command("config set max_transfer_rate default")
    check_success(cluster, cluster.submit_operation(type="replace_node", node=2, with_node=5), 75)


def test_replacement_during_repair(cluster):
    """The automatic repair has already chosen the node that the operator names."""
    create_slow_history(cluster, [])
    if not cluster.is_control:
        cluster.run_command("config set dead_node_delay 10s")
    cluster.kill_nodes([3])
    time.sleep(15)
    cluster.start_nodes([4])
    wait_until("node 4 is up", lambda: cluster.get_node_states().get(4) == "up", 60)
    time.sleep(3)
    result = cluster.try_command("node replace 3 --with 4 --yes")
    check_equal(f"exit_status={result.returncode}", "exit_status=0")


@mark_slow
def test_slow_copy_of_large_batches(cluster):
    """The group's 4 MB take 61 s to copy, and each batch over 10 s."""
    record_bytes = 20_000 if cluster.is_control else 1_000_000
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    settings = {"batch.size": record_bytes, "message.max.bytes": 1_048_576}
    producer = RecordingProducer(cluster, "auth", record_bytes=record_bytes, settings=settings)
    producer.append_records(4_000_000 // record_bytes)
    cluster.run_command("config set max_transfer_rate 64K")
    cluster.add_nodes([4])
    time.sleep(60)  # The measured append rate, which adds to the limit, decays.
    check_success(cluster, cluster.submit_operation(type="replace_node", node=3, with_node=4), 200)


@mark_slow
def test_shrink_without_quorum(cluster):
    """The group to be dropped has no quorum, and except in a control run owns no partition."""
    cluster.create_separate_partition()
    if not cluster.is_control:
        cluster.run_command("move auth:0 auth:1 --to-group 1 --wait")
    cluster.kill_nodes([4, 5, 6])
    wait_until(
        "3 nodes are down", lambda: [*cluster.get_node_states().values()].count("down") == 3, 30
    )
    command_line = "resize --groups 1 --retire-nodes 4 5 6 --yes"
    if cluster.try_command(command_line).returncode != 1:
        operations = cluster.require_admin("/v1/operations")["operations"]
        check_success(cluster, operations[-1]["operation_id"], 75)


def test_topic_beside_lost_group(cluster):
    """Group 2 loses its majority, and except in a control run the catalog then elects a leader."""
    cluster.create_separate_partition()
    cluster.kill_nodes([4, 5])
    if not cluster.is_control:
        leader_ids = [cluster.get_status()["catalog"]["leader"]]
        cluster.stop_nodes(leader_ids)
        cluster.start_nodes(leader_ids)
    time.sleep(5)
    cluster.try_command("topic create later", timeout_seconds=60)
    check_equal(cluster.call_admin("/v1/topics/later").get("name"), "later")


def create_paused_move(cluster):
    """Returns a move of the topics auth and scratch, which was paused before it started."""
    create_slow_history(cluster, [4], group_count=2)
    cluster.create_topic("scratch")
    source_id = cluster.list_partitions("auth")[0]["group"]
    cluster.run_command(f"move scratch --to-group {source_id} --wait")
    # The retirement holds the rebalance, which holds the move.
    earlier_ids = [cluster.submit_operation(type="retire_nodes", nodes=[1])]
    earlier_ids.append(cluster.submit_operation(type="rebalance"))
    partitions = ["auth", "scratch"]
    move_id = cluster.submit_operation(type="move", partitions=partitions, to_group=3 - source_id)
    cluster.run_command(f"operation pause {move_id}")
    for operation_id in reversed(earlier_ids):
        cluster.run_command(f"operation cancel {operation_id}")
    return move_id


def test_order_behind_paused_move(cluster):
    create_paused_move(cluster)
    spec = {"type": "rebalance"} if cluster.is_control else {"type": "retire_nodes", "nodes": [4]}
    check_equal(
        cluster.wait_for_operation(cluster.submit_operation(**spec), 30)["state"], "pending"
    )


def test_queued_move_of_deleted_topic(cluster):
    def has_result():
        operation = cluster.get_operation(move_id)
        return operation["partitions_moved"] or operation["state"] == "failed"

    move_id = create_paused_move(cluster)
    if not cluster.is_control:
        cluster.run_command("topic delete scratch --yes")
    cluster.run_command(f"operation resume {move_id}")
    poll_until(has_result, 60)
    operation = cluster.get_operation(move_id)
    check_promise(operation["partitions_moved"], "the other topic moves", operation["state"])
