"""Neither a node nor a client takes another cluster for its own."""

import time

from harness import network, wire
from harness.bench import NO_READERS, Bench
from harness.file_systems import copy_directory
from harness.host_names import NameService
from harness.librdkafka import RecordingProducer
from harness.promise import check_equal, check_promise, mark_ci, mark_expected_failure
from harness.support import check_condition, poll_until, wait_until

FOREIGN_ID = 9
INIT_COMMAND = "init --groups 1 --expected-nodes 1 --replication-factor 1"


def start_foreign_node(cluster, former_node, names=None, **flags):
    """Starts a node that joins only itself. Except in a control run, it takes over an address."""
    cluster.kill_nodes([former_node.node_id])
    node = cluster.get_node(FOREIGN_ID)
    if not cluster.is_control:
        node.set_host(former_node.host)
        former_node.set_host(network.get_host(100))
    node.flags |= flags
    node.flags["join"] = cluster.list_addresses("peer", [FOREIGN_ID])[0]
    if names:
        names.add_name(node)
    cluster.start_nodes([FOREIGN_ID])


@mark_ci
def test_client_at_reused_address(cluster):
    """A retired node's address goes to another cluster, which has a topic of the same name."""
    cluster.initialize(4, 1)
    cluster.create_topic("bench")
    retired = cluster.list_followers()[-1]
    own_ids = [node_id for node_id in cluster.nodes if node_id != retired.node_id]
    # With --ignore-leader-hints, each of the 12 clients has its own metadata.
    flags = f"--partitions 1 --rate 40 --clients 12 --ignore-leader-hints {NO_READERS}"
    bench = Bench(cluster, "load", flags, own_ids)
    wait_until("appends are stored", lambda: cluster.count_records("bench") > 200, 90)
    cluster.run_command(f"node replace {retired.node_id} --with 4 --wait --yes")
    start_foreign_node(cluster, retired)
    cluster.run_command(INIT_COMMAND, node_ids=[FOREIGN_ID])
    cluster.run_command("topic create bench", node_ids=[FOREIGN_ID])
    for _ in range(3):
        leader = cluster.get_leader()
        leader.pause_process()
        time.sleep(1)
        leader.resume_process()
        time.sleep(7)
    bench.collect_phases()
    foreign_count = cluster.count_records("bench", [FOREIGN_ID])
    check_equal(
        {"foreign_count": foreign_count, "verified": bench.is_history_valid(own_ids)},
        {"foreign_count": 0, "verified": True},
    )


@mark_ci
def test_new_node_at_reused_address(cluster):
    """A new node of another cluster has a dead node's ID and IP address, and its own name."""
    names = NameService(cluster, 3)
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    flags = {"node-id": 3, "advertised-host": "other-cluster.test"}
    start_foreign_node(cluster, cluster.nodes[3], names, **flags)
    time.sleep(10)
    cluster.try_command(INIT_COMMAND, node_ids=[FOREIGN_ID])
    topics = cluster.run_command("topic list", node_ids=[FOREIGN_ID])
    check_promise(
        "auth" not in topics, "the new node founds a cluster without topics", repr(topics)
    )


@mark_ci
def test_restore_test_on_same_machines(cluster):
    """Nodes 11 to 13 run copies of nodes 1 to 3, and share their /dev/shm.

    Then node 3 dies and node 2 is restarted. In a control run the copies have other machines.
    """
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    wire.append_values(cluster, 0, [b"first"])
    time.sleep(2)
    copy_ids = [11, 12, 13]
    for copy_id in copy_ids:
        copy = cluster.get_node(copy_id)
        copy_directory(cluster.nodes[copy_id - 10].data_directory, copy.data_directory)
        copy.flags["node-id"] = copy_id - 10
        if cluster.is_control:
            copy.change_boot_id()
    cluster.seed_ids = copy_ids
    cluster.start_nodes(copy_ids)
    cluster.seed_ids = [1, 2, 3]
    for group in ("catalog", 1):
        time.sleep(5)
        cluster.recover_group(group, copy_ids)
    cluster.run_command("partition resume --all", node_ids=copy_ids)
    check_condition(wire.append_values(cluster, 0, [b"copy"], 40, copy_ids), "the copy is down")
    cluster.kill_nodes([3])
    check_condition(wire.append_values(cluster, 0, [b"second"], 40, [1, 2]), "the original is down")
    time.sleep(5)
    cluster.stop_nodes([2])
    check_condition(wire.append_values(cluster, 0, [b"copy"], 40, copy_ids), "the copy is down")
    cluster.start_nodes([2])
    is_appended = bool(wire.append_values(cluster, 0, [b"third"], 40, [1, 2]))
    check_equal(f"{is_appended=}", "is_appended=True")


@mark_ci
@mark_expected_failure
def test_stock_client_at_reused_address(cluster):
    """The only node's address goes to another cluster, which has a topic of the same name."""
    cluster.initialize(1, 1)
    cluster.create_topic("auth")
    settings = {"enable.idempotence": False}
    producer = RecordingProducer(cluster, "auth", settings=settings).append_records(1)
    start_foreign_node(cluster, cluster.nodes[1])
    cluster.run_command(INIT_COMMAND, node_ids=[FOREIGN_ID])
    cluster.run_command("topic create auth", node_ids=[FOREIGN_ID])
    producer.try_appends(10, 30)
    check_equal(f"foreign_count={cluster.count_records('auth', [FOREIGN_ID])}", "foreign_count=0")


@mark_ci
def test_copy_with_original_seeds(cluster):
    """A copy of the stopped node 3 keeps its --join, and in a control run joins only itself."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    cluster.stop_nodes([3])
    copy = cluster.get_node(FOREIGN_ID)
    copy_directory(cluster.nodes[3].data_directory, copy.data_directory)
    copy.flags["node-id"] = 3
    if cluster.is_control:
        copy.flags["join"] = copy.get_address("peer")
    for _ in range(2):
        cluster.kill_nodes([FOREIGN_ID])
        cluster.start_node(FOREIGN_ID)
        poll_until(lambda: FOREIGN_ID in cluster.list_exited_ids(), 15)
    cluster.try_command("append auth", "test\n", timeout_seconds=15, node_ids=[FOREIGN_ID])
    check_equal(f"original_count={cluster.count_records('auth', [1, 2])}", "original_count=0")
    if not cluster.is_control:
        (copy.directory / "state" / "moved").touch()
        cluster.start_nodes([FOREIGN_ID])
        check_equal(list(wire.append_values(cluster, 0, [b"moved"], 40, [FOREIGN_ID, 1, 2])), [0])
        check_equal(bool(poll_until(cluster.is_healthy, 30)), True)


@mark_ci
@mark_expected_failure
def test_init_on_disjoint_seeds(cluster):
    """Each of two nodes is its only seed, except in a control run, and each gets an init."""
    cluster.seed_ids = [1, 2]
    for node in [] if cluster.is_control else map(cluster.get_node, cluster.seed_ids):
        node.flags["join"] = node.get_address("peer")
    cluster.start_nodes(cluster.seed_ids)
    for node_id in cluster.seed_ids:
        cluster.run_command(INIT_COMMAND, node_ids=[node_id])
    cluster.run_command("topic create auth", node_ids=[1])
    topics = cluster.run_command("topic list", node_ids=[2])
    check_promise("auth" in topics, "both nodes are in one cluster", repr(topics))
