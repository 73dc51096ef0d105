"""`node maintenance --wait` polls the catalog until the nodes have settled."""

import time

from harness import releases
from harness.file_systems import LoopFileSystem
from harness.librdkafka import FAILOVER_SETTINGS, RecordingProducer
from harness.promise import check_equal, check_no_exit, mark_slow
from harness.support import log_event


def get_catalog_leader(cluster):
    return cluster.nodes[cluster.get_status()["catalog"]["leader"]]


def time_command(cluster, command_line, timeout_seconds=45, **options):
    start_time = time.monotonic()
    result = cluster.try_command(command_line, timeout_seconds=timeout_seconds, **options)
    log_event(f"duration_seconds={time.monotonic() - start_time:.1f}")
    return result.returncode


@mark_slow
def test_slow_catalog_disks(cluster):
    """The fsyncs of all catalog members are slow, except in a control run."""
    cluster.create_separate_partition()
    statuses = {}
    for delay_ms in (300, 700, 1200, 2500):
        node_ids = [] if cluster.is_control else [1, 2, 3]
        delays = [cluster.nodes[node_id].delay_wal_syncs(delay_ms) for node_id in node_ids]
        time.sleep(1)
        statuses[delay_ms] = [
            time_command(cluster, f"node maintenance {verb} 6 --wait") for verb in ("start", "stop")
        ]
        log_event(f"{delay_ms=} {cluster.get_status().get('catalog')}")
        for delay in delays:
            delay.kill()
            delay.wait()
        if any(statuses[delay_ms]):
            break
    check_equal(statuses, dict.fromkeys(statuses, [0, 0]))


@mark_slow
def test_full_catalog_disks(cluster):
    """All nodes are full, and each is restarted in maintenance."""
    disks = [LoopFileSystem(cluster, node_id, 300) for node_id in (1, 2, 3)]
    cluster.initialize(3, 1)
    for disk in disks:
        disk.make_node_full()
    time.sleep(3)
    statuses = []
    for node_id in (1, 2, 3):
        statuses.append(time_command(cluster, f"node maintenance start {node_id} --wait", 20))
        cluster.stop_nodes([node_id])
        cluster.start_nodes([node_id])
        statuses.append(time_command(cluster, f"node maintenance stop {node_id} --wait", 20))
    check_equal(statuses, [0] * 6)


@mark_slow
def test_rolling_upgrade_by_zone(cluster):
    """Upgrades from 0.3 under load, finishes the upgrade, and restarts the catalog's leaders."""

    def restart_zone(zone, node_ids):
        check_equal(time_command(cluster, f"node maintenance start --zone {zone} --wait"), 0)
        releases.restart_with_current_release(cluster, node_ids)
        check_equal(time_command(cluster, f"node maintenance stop --zone {zone} --wait"), 0)

    ids_by_zone = {"a": [1, 4], "b": [2, 5], "c": [3, 6]}
    cluster.set_zones("abcabc")
    releases.select_previous_release(cluster, range(1, 7))
    cluster.initialize(6, 4)
    cluster.create_topic("auth", 8)
    producer = RecordingProducer(cluster, "auth", range(8), settings=FAILOVER_SETTINGS)
    producer.start_load(300)
    for zone, node_ids in ids_by_zone.items():
        for node_id in (1, 2, 3):
            check_equal(time_command(cluster, "upgrade finish --yes --json", node_ids=[node_id]), 1)
            command_line = "node maintenance stop 1 2 3 --wait"
            check_equal(time_command(cluster, command_line, node_ids=[node_id]), 0)
        restart_zone(zone, node_ids)
    for node_id in (1, 6):
        check_equal(time_command(cluster, "upgrade finish --yes --json", node_ids=[node_id]), 0)
    for _ in range(3):
        zone = get_catalog_leader(cluster).flags["zone"]
        restart_zone(zone, ids_by_zone[zone])
    for _ in range(4):
        processes = [
            cluster.start_command(f"node maintenance start --zone {zone} --wait", [node_id])
            for node_id, zone in enumerate("abcabc", 1)
        ]
        log_event(str([process.communicate(timeout=40) for process in processes]))
        statuses = [process.returncode for process in processes]
        check_equal((sorted(statuses[:3]), statuses[:3]), ([0, 1, 1], statuses[3:]))
        check_equal(time_command(cluster, "node maintenance stop 1 2 3 4 5 6 --wait"), 0)
    producer.stop_load()
    check_equal(producer.find_violations(), [])
    check_no_exit(cluster)


@mark_slow
def test_start_beside_waiting_stop(cluster):
    """One operator waits for a stopped node, while another starts its maintenance again."""
    cluster.initialize(3, 1)
    cluster.run_command("node maintenance start 3 --wait")
    cluster.stop_nodes([3])
    cluster.start_command(f"node maintenance stop 3 {'' if cluster.is_control else '--wait'}")
    time.sleep(3)
    cluster.run_command("node maintenance start 3 --wait")
    time.sleep(1)
    check_equal(f"maintenance_count={cluster.count_problems('maintenance')}", "maintenance_count=1")


@mark_slow
def test_catalog_transfer_beside_stopped_node(cluster):
    """Node 6 is stopped in maintenance, and the catalog's leader cannot reach its learner."""
    cluster.create_separate_partition()
    cluster.add_nodes([7])
    cluster.run_command("node maintenance start 6 --wait")
    cluster.stop_nodes([] if cluster.is_control else [6])
    leader_id = get_catalog_leader(cluster).node_id
    cluster.cut_links([leader_id], [7])
    time.sleep(6)
    follower_id = leader_id % 3 + 1
    operation_id = cluster.submit_operation(type="replace_node", node=follower_id, with_node=7)
    check_equal(cluster.wait_for_operation(operation_id, 70).get("state"), "succeeded")
    check_equal(cluster.get_group(2)["voters"], [4, 5, 6])
