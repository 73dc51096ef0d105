"""Nodes and clients follow changes of addresses, and do not depend on the name service."""

import time

from harness import network
from harness.bench import NO_READERS, Bench
from harness.host_names import NameService
from harness.librdkafka import FAILOVER_SETTINGS, RecordingProducer
from harness.promise import check_equal, check_no_exit, check_promise, mark_slow
from harness.support import poll_until, wait_until


@mark_slow
def test_swapped_node_addresses(cluster):
    """The name service gives the former addresses until 3 s after the nodes listen."""
    names = NameService(cluster, 3)
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    producer = RecordingProducer(cluster, "auth", settings=FAILOVER_SETTINGS).start_load(20)
    cluster.kill_nodes([1, 2, 3])
    names.rotate_addresses()
    cluster.start_nodes([1, 2, 3])
    time.sleep(3)
    names.publish_names()
    check_equal(f"healthy={poll_until(cluster.is_healthy, 120, 2)}", "healthy=True")
    check_equal(producer.stop_load().find_violations(), [])


@mark_slow
def test_swapped_addresses_in_client(cluster):
    """The name service is updated before the nodes start, so only the client has cached names."""
    names = NameService(cluster, 3)
    cluster.initialize(3, 1)
    Bench(cluster, "load", f"--partitions 4 --rate 50 --clients 1 {NO_READERS}")
    wait_until("appends are stored", lambda: cluster.count_records("bench") > 100, 60)
    cluster.kill_nodes([1, 2, 3])
    time.sleep(3)
    names.rotate_addresses()
    names.publish_names()
    cluster.add_nodes([1, 2, 3])
    # By chance, the first leader can have the cached address of the former one.
    time.sleep(2)
    cluster.run_command(f"node maintenance start {cluster.get_leader().node_id} --wait")
    time.sleep(2)
    record_count = cluster.count_records("bench")
    is_appending = poll_until(lambda: cluster.count_records("bench") > record_count + 50, 120, 1)
    check_equal(f"{is_appending=}", "is_appending=True")


@mark_slow
def test_reverted_address_change(cluster):
    """Node 5 moves to another address and back while the catalog has no quorum."""
    cluster.initialize(5, 5)
    cluster.create_topic("auth", 5)
    stopped_ids = [] if cluster.is_control else [1, 2]
    cluster.kill_nodes(stopped_ids)
    for host_id in (15, 5):
        cluster.stop_nodes([5])
        cluster.nodes[5].set_host(network.get_host(host_id))
        cluster.start_nodes([5])
        time.sleep(8)
    cluster.start_nodes(stopped_ids)
    wait_until("the catalog has a leader", lambda: cluster.get_status().get("stale") is False, 90)
    check_promise(poll_until(cluster.is_healthy, 60), "a healthy cluster", cluster.list_problems())
    group_id = next(g["id"] for g in cluster.get_status()["groups"] if g["voters"] == [3, 4, 5])
    cluster.kill_nodes([3])
    time.sleep(5)
    has_leader = poll_until(lambda: cluster.get_group(group_id)["leader"] in (4, 5), 30)
    check_equal(f"{has_leader=}", "has_leader=True")


@mark_slow
def test_failover_without_names(cluster):
    names = NameService(cluster, 6)
    cluster.initialize(6, 2)
    leader_id = cluster.get_leader(2).node_id
    time.sleep(260)  # Unused peer connections close after 2 to 4 minutes.
    names.publish_names(None if cluster.is_control else [])
    time.sleep(35)  # The JVM caches an address for 30 s.
    cluster.kill_nodes([leader_id])
    has_leader = poll_until(lambda: cluster.get_group(2)["leader"] not in (None, leader_id), 60)
    check_equal(f"{has_leader=}", "has_leader=True")


def test_command_with_unresolvable_name(cluster):
    """The name of a dead node is removed, and commands list it first."""

    def measure_commands():
        durations = []
        for command_line in ("topic list", "append auth", "read auth"):
            start_time = time.monotonic()
            result = cluster.try_command(command_line, "record\n", node_ids=[1, 2, 3])
            durations.append(float("inf") if result.returncode else time.monotonic() - start_time)
        return durations

    names = NameService(cluster, 3)
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    cluster.kill_nodes([1])
    time.sleep(3)
    baseline = measure_commands()
    names.publish_names([1, 2, 3] if cluster.is_control else [2, 3])
    delays = [round(later - earlier, 1) for earlier, later in zip(baseline, measure_commands())]
    check_promise(all(delay < 4 for delay in delays), "each delay is below 4 s", delays)


def test_reused_seed(cluster):
    """Node 4 restarts after a retired node of its --join has founded another cluster."""
    cluster.initialize(6, 1)
    cluster.run_command("node retire 1 2 3 --wait --yes")
    cluster.kill_nodes([1, 2, 3])
    if not cluster.is_control:
        node = cluster.nodes[1]
        node.erase_directories("data", "state")
        node.flags["join"] = node.get_address("peer")
        cluster.start_nodes([1])
        cluster.run_command(
            "init --groups 1 --expected-nodes 1 --replication-factor 1", node_ids=[1]
        )
    for _ in range(3):
        cluster.kill_nodes([4])
        cluster.start_node(4).wait_until_live_or_exited()
        time.sleep(6)
        check_no_exit(cluster)
