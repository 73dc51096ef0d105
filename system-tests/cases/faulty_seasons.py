"""A season with TLS finishes through faults and overload, with no command that repairs anything.

Node N is in zone N modulo 3. The case logs its figures. The bounds are wide, because they must
hold on any idle machine.
"""

import contextlib
import multiprocessing
import time

from cases import flooding_clients
from harness import users
from harness.bench import NO_READERS, Bench
from harness.promise import check_equal, check_no_exit, check_promise, mark_slow, mark_timed
from harness.support import check_condition, log_event, start_thread, wait_until

NODE_IDS = range(1, 19)
ADDED_NODE_IDS = NODE_IDS[12:]
BASE_RATE = 5000
OUTAGE_SECONDS = 30
PHASE_SECONDS = 10
MAX_LATENCY_MS = 5000
FLOOD_KINDS = ("fetch", "wide_fetch", "metadata", "produce", "churn")
CONNECTIONS_PER_FLOOD_KIND = 20


def initialize_cluster(cluster):
    cluster.enable_tls(NODE_IDS[-1])
    cluster.set_zones(f"z{node_id % 3}" for node_id in NODE_IDS)
    cluster.initialize(12, 4)
    cluster.add_nodes(ADDED_NODE_IDS)
    cluster.run_command("user create admin --generate-password")
    cluster.run_command("acl grant admin read,write,manage --topic '*'")
    wide_count = len(flooding_clients.WIDE_INDEXES)
    for topic, partition_count in {"history": 1, "sink": 100, "wide": wide_count}.items():
        cluster.create_topic(topic, partition_count)
    cluster.append_megabytes("history", 5)


def finish_operation(cluster, operation_id):
    start_time = time.monotonic()
    operation = cluster.wait_for_operation(operation_id, 120)
    log_event(f"{operation_id=} wait_seconds={time.monotonic() - start_time:.1f}")
    check_promise(operation.get("state") == "succeeded", "the operation succeeds", operation)


def restart_nodes(cluster, node_ids):
    cluster.start_nodes(node_ids)
    cluster.wait_until_healthy()


def grow_through_zone_outage(cluster, load):
    """The transfer rate is low until the zone has failed, so the growth is still copying then."""
    load.begin_phase("growth")
    cluster.run_command("config set max_transfer_rate 100K")
    operation_id = cluster.submit_operation(type="resize", groups=6, retire_nodes=[])
    wait_until(
        "all groups have partitions",
        lambda: sum(group["partition_count"] > 0 for group in cluster.get_status()["groups"]) == 6,
        30,
    )
    check_condition(cluster.get_operation(operation_id)["state"] == "running", "the growth ended")
    load.begin_phase("zone_outage")
    node_ids = [] if cluster.is_control else [node_id for node_id in NODE_IDS if node_id % 3 == 1]
    cluster.kill_nodes(node_ids)
    cluster.run_command("config set max_transfer_rate 200M")
    time.sleep(OUTAGE_SECONDS)
    load.begin_phase("zone_return")
    for node_id in node_ids:
        cluster.get_node(node_id).change_boot_id()
    restart_nodes(cluster, node_ids)
    finish_operation(cluster, operation_id)


def move_through_surge(cluster, load):
    """New producers triple the rate. Returns their load, which has ended, and its phases."""
    load.begin_phase("surge")
    surge = Bench(cluster, "surge", f"--rate {2 * BASE_RATE} --warmup 1s {NO_READERS}")
    surge.wait_for_steady_phase()
    time.sleep(PHASE_SECONDS)
    load.begin_phase("killed_leader")
    entries = [entry for entry in cluster.list_partitions("bench") if entry["group"] == 2]
    node_ids = [] if cluster.is_control else [cluster.get_leader(2).node_id]
    partitions = [f"bench:{entry['index']}" for entry in entries[:300]]
    operation_id = cluster.submit_operation(type="move", partitions=partitions, to_group=3)
    cluster.kill_nodes(node_ids)
    time.sleep(PHASE_SECONDS)
    finish_operation(cluster, operation_id)
    phases = surge.collect_phases()
    load.begin_phase("node_return")
    restart_nodes(cluster, node_ids)
    return surge, phases


def flood_node(node, kind, request_count, tls_context):
    for _ in range(CONNECTIONS_PER_FLOOD_KIND):
        start_thread(flooding_clients.flood_connection, node, kind, request_count, tls_context)
    multiprocessing.parent_process().join()


def shrink_through_flood(cluster, load, tls_context):
    """One client sends five kinds of requests to the leader of the history that it reads."""
    node = cluster.get_leader(cluster.list_partitions("history")[0]["group"])
    context = multiprocessing.get_context("fork")
    counts = {kind: context.Value("q", 0, lock=False) for kind in FLOOD_KINDS}
    load.begin_phase("flood")
    with contextlib.ExitStack() as floods:
        for kind, count in counts.items():
            if not cluster.is_control:
                flood = context.Process(target=flood_node, args=(node, kind, count, tls_context))
                flood.start()
                floods.callback(flood.kill)
        time.sleep(PHASE_SECONDS)
        load.begin_phase("shrink_in_flood")
        spec = {"type": "resize", "groups": 4, "retire_nodes": list(ADDED_NODE_IDS)}
        finish_operation(cluster, cluster.submit_operation(**spec))
    request_counts = {kind: count.value for kind, count in counts.items()}
    log_event(f"{request_counts=}")
    check_condition(cluster.is_control or all(request_counts.values()), f"{request_counts=}")


@mark_slow
@mark_timed
def test_secure_season(cluster):
    """From 12 nodes and 4 groups to 18 and 6 and back. A control run has only the surge."""
    initialize_cluster(cluster)
    tls_context = users.create_certified_user(cluster, "flood", "read,write", "'*'")
    flags = f"--rate {BASE_RATE} --warmup 15s --tail-readers 1 --history-reader-rate 2"
    load = Bench(cluster, "load", f"{flags} --probe-rate 50").wait_for_steady_phase()
    time.sleep(PHASE_SECONDS)
    grow_through_zone_outage(cluster, load)
    surge, surge_phases = move_through_surge(cluster, load)
    shrink_through_flood(cluster, load, tls_context)
    load.begin_phase("after")
    time.sleep(5)
    phases = load.collect_phases() | {"surge_producers": surge_phases["steady"]}
    for phase in phases.values():
        log_event(f"phase: {phase}")
    check_no_exit(cluster)
    cluster.wait_until_healthy()
    group_zones = [
        sorted(node_id % 3 for node_id in group["voters"])
        for group in cluster.get_status()["groups"]
    ]
    check_equal(group_zones, 4 * [[0, 1, 2]])
    check_equal([load.is_history_valid(), surge.is_history_valid()], [True, True])
    failed_phases = [
        phase
        for phase in phases.values()
        if phase["acknowledged_count"] < phase["append_count"] or phase["max_ms"] > MAX_LATENCY_MS
    ]
    check_equal(failed_phases, [])
