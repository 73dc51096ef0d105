"""Nodes 2 and 3 commit other entries than node 1 has, in most runs in the same term.

The operator wrongly confirms the disk of node 2 after its rollback.
In a control run node 2 is not rolled back, so the logs agree.
"""

import time

from cases import block_snapshots, rollbacks
from harness import network, wire
from harness.promise import check_equal, mark_expected_failure, mark_slow
from harness.support import check_condition, log_event, poll_until, wait_until

# 40 MB, so that a checkpoint writes the records to a segment file.
BATCH_COUNT = 80
STALL_SECONDS = 15
QUORUM_IDS = {"first": [1, 2], "later": [2, 3]}


def get_terms(cluster):
    def read_terms():
        status = cluster.call_admin("/v1/status", None, [2])
        groups = [status["catalog"], *status["groups"]] if status.get("stale") is False else []
        return all(group["leader"] for group in groups) and [group["term"] for group in groups]

    return wait_until("the catalog and group 1 have leaders", read_terms, 60)


def create_two_histories(cluster, write_history):
    """Calls write_history with "first" and, after the rollback, with "later". Node 1 stays down."""
    disk = block_snapshots.initialize_cluster(cluster)
    cluster.kill_nodes([1])
    time.sleep(block_snapshots.CONTACT_LOSS_SECONDS)
    snapshot = disk.take_snapshot()
    cluster.cut_links([3], [1, 2, 4])
    time.sleep(3)  # Lets the leaders step down, so that the first history has a new term.
    cluster.start_nodes([1])
    first_terms = get_terms(cluster)
    write_history("first")
    time.sleep(block_snapshots.CONTACT_LOSS_SECONDS)
    if cluster.is_control:
        cluster.kill_nodes([1])
        network.set_rules([])
    else:
        block_snapshots.reboot_from_snapshot(cluster, disk, snapshot)
        cluster.confirm_disk(2)
    later_terms = get_terms(cluster)
    log_event(f"{first_terms=} {later_terms=}")
    write_history("later")


def stall_copies(cluster, receiver_ids, stalled_ids=(2, 3)):
    """Returns the group's values by offset, and leaves receiver_ids stopped.

    Node 1 does not reach stalled_ids, whose connections to receiver_ids stall after 200 kB.
    """

    def append_batches(prefix):
        for index in range(BATCH_COUNT):
            values = wire.create_values(f"{prefix}-{index}", 50, 10_000)
            acknowledged = wire.append_values(cluster, 0, values, 40, QUORUM_IDS[prefix])
            check_condition(acknowledged, f"An append has failed: {prefix=} {index=}")
            expected.update(acknowledged)

    expected = {}
    create_two_histories(cluster, append_batches)
    check_condition(cluster.nodes[1].count_stored_values(b"first-"), "Node 1 has no segment")
    cluster.stop_nodes(cluster.nodes.keys() & receiver_ids)
    stall_rule = network.create_drop_rule(stalled_ids, receiver_ids, "ct bytes > 200000")
    network.set_rules([*network.create_partition_rules([1], stalled_ids), stall_rule])
    cluster.start_nodes([1])
    return expected


def check_copies(cluster, receiver_ids, expected):
    """Ends the stall after STALL_SECONDS, in which only node 1 can send segments."""

    def has_refused_chunk():
        text = "Received a corrupt chunk: nodeId=1"
        return any(cluster.nodes[node_id].find_log_lines(text) for node_id in receiver_ids)

    time.sleep(STALL_SECONDS)
    log_event(f"has_refused_chunk={has_refused_chunk()}")
    network.set_rules([])
    cluster.wait_until_healthy()
    for operation in cluster.require_admin("/v1/operations")["operations"]:
        state = cluster.wait_for_operation(operation["operation_id"], 90)["state"]
        check_condition(state == "succeeded", f"{state=} {operation=}")
    group_id = cluster.list_partitions("auth")[0]["group"]
    wrong_counts = {}
    for node_id in cluster.get_group(group_id)["voters"]:
        cluster.run_command(f"node maintenance start {node_id} --wait")
        wrong_counts[f"read_without_node_{node_id}"] = wire.count_lost_values(
            expected, wire.read_values(cluster, 0)
        )
        cluster.run_command(f"node maintenance stop {node_id} --wait")
    if not cluster.is_control:
        for node in map(cluster.get_node, receiver_ids):
            wrong_counts[f"stored_on_node_{node.node_id}"] = node.count_stored_values(b"first-")
        exported_count = cluster.nodes[1].count_stored_values(b"first-", "diverged/*/auth-0/*")
        wrong_counts["not_exported"] = len(expected) - exported_count
    check_equal({name: count for name, count in wrong_counts.items() if count}, {})


def start_spare_nodes(cluster, node_ids):
    def have_joined():
        nodes = cluster.call_admin("/v1/status", None, [2]).get("nodes", [])
        return set(node_ids) <= {node["id"] for node in nodes if node["state"] != "down"}

    cluster.start_nodes(node_ids)
    wait_until(f"nodes {node_ids} have joined", have_joined, 60)


@mark_slow
def test_learner(cluster):
    expected = stall_copies(cluster, [4])
    start_spare_nodes(cluster, [4])
    cluster.run_command("node replace 3 --with 4 --yes", node_ids=[2])
    check_copies(cluster, [4], expected)


@mark_slow
def test_repair(cluster):
    expected = stall_copies(cluster, [3], stalled_ids=[2])
    for path in cluster.nodes[3].list_segment_files():
        path.unlink()
    cluster.start_nodes([3])
    check_copies(cluster, [3], expected)


def start_stalled_move(cluster):
    def has_second_group():
        return len(cluster.require_admin("/v1/status", None, 2)["groups"]) == 2

    expected = stall_copies(cluster, [4, 5, 6])
    start_spare_nodes(cluster, [4, 5, 6])
    cluster.run_command("resize --groups 2 --yes", node_ids=[2])
    wait_until("group 2 exists", has_second_group, 60)
    cluster.run_command("move auth:0 --to-group 2", node_ids=[2])
    return expected


@mark_slow
def test_move(cluster):
    check_copies(cluster, [4, 5, 6], start_stalled_move(cluster))


@mark_slow
def test_read_during_move(cluster):
    """The destination reads the history that it has yet to copy from a voter of the source."""
    expected = start_stalled_move(cluster)
    moved = wire.append_values(cluster, 0, [b"moved"], 40, [4, 5, 6])
    check_condition(moved, "Group 2 acknowledges no append")
    # The stall can prevent reads, so only the returned values count.
    returned = wire.read_values(cluster, 0, 20, start_offset=min(expected))
    wrong_count = wire.count_lost_values(returned, expected | moved)
    log_event(f"returned_count={len(returned)}")
    check_equal(f"{wrong_count=}", "wrong_count=0")


@mark_slow
@mark_expected_failure
def test_export_of_deleted_topic(cluster):
    """The topic is deleted while node 1, which has the first history, is down."""

    def append_batch(prefix):
        values = wire.create_values(prefix, 50)
        check_condition(wire.append_values(cluster, 0, values, 40, QUORUM_IDS[prefix]), prefix)

    def count_exported_values():
        paths = cluster.nodes[1].data_directory.glob("diverged/**/*")
        return sum(path.read_bytes().count(b"first-") for path in paths if path.is_file())

    create_two_histories(cluster, append_batch)
    cluster.run_command("topic delete auth --yes")
    cluster.add_nodes([1])
    poll_until(lambda: not count_exported_values(), 60, 1)
    check_equal(f"exported_count={count_exported_values()}", "exported_count=0")


@mark_slow
def test_catalog(cluster):
    """Both histories create a topic with the same version. Node 4 has stored the first topology."""

    def create_topic(name):
        start_spare_nodes(cluster, [4 if name == "first" else 5])
        cluster.run_command(f"topic create {name}", node_ids=[2])
        values = wire.create_values(name, 10)
        acknowledged[name] = wire.append_values(cluster, 0, values, 40, QUORUM_IDS[name], name)
        check_condition(acknowledged[name], f"The append has failed: topic={name}")
        time.sleep(2)
        cluster.stop_nodes([4])

    acknowledged = {}
    create_two_histories(cluster, create_topic)
    cluster.start_nodes([1, 4])
    if not cluster.is_control:
        time.sleep(10)
        rollbacks.recover_stopped_groups(cluster)
    is_reported = poll_until(lambda: cluster.count_problems("replica_diverged"), 20)
    check_equal(bool(is_reported), not cluster.is_control)
    cluster.wait_until_healthy()
    for node_id in (1, 2, 3):
        cluster.run_command(f"node maintenance start {node_id} --wait")
        names = sorted(topic["name"] for topic in cluster.require_admin("/v1/topics")["topics"])
        listings = {node.node_id: wire.list_topics(node) for node in cluster.nodes.values()}
        check_equal(listings, dict.fromkeys(cluster.nodes, names))
        check_equal(wire.read_values(cluster, 0, topic="later"), acknowledged["later"])
        cluster.run_command(f"node maintenance stop {node_id} --wait")
