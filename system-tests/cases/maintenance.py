"""`node maintenance` approves a stop only if every group keeps a current majority and its data."""

import time

from harness import network, wire
from harness.file_systems import LoopFileSystem
from harness.librdkafka import FAILOVER_SETTINGS, RecordingProducer
from harness.promise import check_equal, check_promise, mark_ci, mark_slow
from harness.support import check_condition, poll_until, start_thread, wait_until


@mark_slow
def test_lagging_voter_after_election(cluster):
    """Node 6 copies 120 MB at 1 MiB/s while its leader is paused until another is elected."""

    def pause_leader(leader):
        time.sleep(3)
        leader.pause_process()
        time.sleep(0.7)
        leader.resume_process()

    def is_maintenance_ended():
        response = cluster.call_admin("/v1/nodes/maintenance", {"nodes": [6], "enabled": False})
        return response.get("pending_reason", "error") is None

    partition = cluster.create_separate_partition()
    cluster.run_command("config set max_transfer_rate 1M")
    cluster.run_command("node maintenance start 6 --wait")
    cluster.stop_nodes([6])
    cluster.append_megabytes(f"auth:{partition}", 120)
    # The smoothed append rate is added to max_transfer_rate, so it must decay first.
    time.sleep(30)
    # max_transfer_rate does not apply while the quorum waits for node 6, as during a pause.
    network.cap_link(6, 20)
    cluster.start_nodes([6])
    wait_until("node 6 catches up", lambda: cluster.count_problems("voter_behind"), 60)
    for _ in range(3):
        if not cluster.is_control:
            start_thread(pause_leader, cluster.get_leader(2))
        if is_ended := poll_until(is_maintenance_ended, 8):
            break
    time.sleep(2)
    check_condition(cluster.count_problems("voter_behind"), "The copy has ended too early")
    check_promise(not is_ended, "the stop is pending during the copy", f"is_ended={is_ended}")


@mark_ci
def test_repeated_start(cluster):
    """A rolling restart is interrupted, another node fails, and the procedure is repeated."""
    cluster.initialize(3, 1)
    if not cluster.is_control:
        cluster.run_command("node maintenance start 1 --wait")
    cluster.kill_nodes([2])
    wait_until("node 2 is down", lambda: cluster.get_node_states().get(2) == "down", 30)
    time.sleep(5)
    result = cluster.try_command("node maintenance start 1 --wait", timeout_seconds=40)
    check_equal(f"exit_status={result.returncode}", "exit_status=1")


@mark_ci
def test_last_intact_copy(cluster):
    """Two voters repair their segments from node 4, whose disk is swapped if that is approved."""
    partition, acknowledged = cluster.create_separate_partition(), {}
    for _ in range(100):
        acknowledged |= wire.append_values(cluster, partition, wire.create_values("a", 50, 10_000))
    time.sleep(12)  # Lets the checkpoint end, so that the WAL no longer has the records.
    cluster.run_command("config set max_transfer_rate 1M")
    for node_id in (5, 6):
        cluster.stop_nodes([node_id])
        for path in cluster.nodes[node_id].list_segment_files():
            path.unlink()
        cluster.start_nodes([node_id])
    time.sleep(3)
    if cluster.is_control:
        cluster.run_command("config set max_transfer_rate default")
        cluster.wait_until_healthy()
    if cluster.try_command("node maintenance start 4 --wait").returncode == 0:
        cluster.stop_nodes([4])
        cluster.nodes[4].erase_directories("data")
        cluster.start_nodes([4])
    cluster.run_command("config set max_transfer_rate default")
    cluster.try_command("node maintenance stop 4 --wait", timeout_seconds=20)
    lost_count = wire.count_lost_values(acknowledged, wire.read_values(cluster, partition, 30))
    check_equal(f"lost_count={lost_count}", "lost_count=0")


@mark_ci
def test_full_node_is_not_replaced(cluster):
    """Node 3 is full, enters maintenance and stops, as for the enlargement of its disk."""
    disk = LoopFileSystem(cluster, 3, 300)
    cluster.initialize(3, 1)
    cluster.add_nodes([4])
    if not cluster.is_control:
        disk.make_node_full()
    cluster.run_command("node maintenance start 3 --wait")
    cluster.stop_nodes([3])
    cluster.run_command("config set dead_node_delay 10s")
    poll_until(lambda: 4 in cluster.get_group()["voters"], 45)
    check_equal(cluster.get_group()["voters"], [1, 2, 3])


def check_maintenance_beside_full_voter(cluster, voter_count, dead_ids):
    """Node 3 is full, except in a control run. Node 2 is stopped if its maintenance is approved."""
    disk = LoopFileSystem(cluster, 3, 400)
    cluster.initialize(voter_count, 1, replication_factor=voter_count)
    cluster.create_topic("auth")
    producer = RecordingProducer(cluster, "auth", settings=FAILOVER_SETTINGS).start_load(200)
    if not cluster.is_control:
        disk.make_node_full()
    cluster.kill_nodes(dead_ids)
    time.sleep(5 if dead_ids else 3)
    is_approved = not cluster.try_command("node maintenance start 2 --wait").returncode
    if is_approved:
        cluster.stop_nodes([2])
    time.sleep(5)
    start_time = time.monotonic()
    time.sleep(5)
    count = producer.count_acknowledgments(start_time)
    check_promise(count > 0, "appends continue", f"{is_approved=} acknowledged_in_5_s={count}")


@mark_ci
def test_beside_full_voter(cluster):
    check_maintenance_beside_full_voter(cluster, 3, [])


@mark_ci
def test_beside_full_and_dead_voter(cluster):
    check_maintenance_beside_full_voter(cluster, 5, [4])
