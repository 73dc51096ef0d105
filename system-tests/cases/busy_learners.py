"""The learner of a busy group is promoted, also across slow and jittery links."""

import os

import pytest

from harness.bench import Bench, set_affinity
from harness.packet_delay import delay_packets, raise_mtu
from harness.promise import check_promise, mark_expected_failure, mark_slow
from harness.support import check_condition, log_event

NODE_IDS = [1, 2, 3, 4]
CPUS_PER_NODE = 4
STALL_RANGE_SECONDS = (0.03, 0.13)


def assign_cpus(cluster):
    cpus = sorted(os.sched_getaffinity(0))
    for index, node_id in enumerate(NODE_IDS):
        indexes = range(index * CPUS_PER_NODE, (index + 1) * CPUS_PER_NODE)
        set_affinity(cluster.nodes[node_id].process, {cpus[i % len(cpus)] for i in indexes})


def replace_leader_under_load(cluster, rate, delay_seconds):
    cluster.heap_mb = 1024
    cluster.java_options = f"-XX:ActiveProcessorCount={CPUS_PER_NODE}"
    for node_id in NODE_IDS:
        raise_mtu(cluster.get_node(node_id).node_id)
    cluster.enable_tls()
    cluster.initialize(3, 1)
    cluster.add_nodes([4])
    cluster.run_command("user create admin --generate-password")
    for permission in ("read", "write"):
        cluster.run_command(f"acl grant admin {permission} --topic *")
    assign_cpus(cluster)
    if not cluster.is_control:
        delay_packets(NODE_IDS, delay_seconds, STALL_RANGE_SECONDS)
    flags = f"--rate {rate} --partitions 100 --clients 500 --threads 6 --history-readers 0"
    bench = Bench(cluster, "load", f"{flags} --warmup 15s").wait_for_steady_phase()
    bench.begin_phase("replace")
    leader_id = cluster.get_leader().node_id
    operation_id = cluster.submit_operation(type="replace_node", node=leader_id, with_node=4)
    operation = cluster.wait_for_operation(operation_id, 60)
    log_event(f"{operation=} phase={bench.collect_phases()['replace']}")
    check_promise(operation["state"] == "succeeded", "the learner is promoted", operation)
    check_condition(bench.is_history_valid(), "The history has a violation")


@mark_slow
@pytest.mark.parametrize("rate", [30_000, 60_000])
def test_promotion_across_jittery_links(cluster, rate):
    """Except in a control run, each link stalls for 30 to 130 ms about once per second."""
    replace_leader_under_load(cluster, rate, 0.001)


@mark_slow
@mark_expected_failure
def test_promotion_across_queued_links(cluster):
    """Packets also wait for 130 ms, as behind the queues of an overloaded network."""
    replace_leader_under_load(cluster, 30_000, 0.13)
