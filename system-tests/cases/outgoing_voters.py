"""A voter is replaced on a busy link while another fault delays the remaining follower."""

import time

from harness import network, releases
from harness.bench import NO_READERS, Bench
from harness.promise import check_promise, mark_expected_failure, mark_slow


def check_replacement(cluster, rate, sync_delay_ms=0, pause_seconds=0, is_upgrade_pending=False):
    if is_upgrade_pending:
        releases.select_previous_release(cluster, [1, 2, 3])
    cluster.initialize(3, 1)
    releases.upgrade_nodes(cluster, [1, 2, 3] if is_upgrade_pending else [])
    cluster.add_nodes([4])
    flags = f"--partitions 48 --zipf 0 --clients 20 --record-size 2000 --warmup 3s {NO_READERS}"
    bench = Bench(cluster, "load", f"{flags} --rate {rate}").wait_for_steady_phase()
    for node_id in cluster.nodes:
        network.cap_link(node_id, 100)
    remaining, outgoing = cluster.list_followers()
    if sync_delay_ms and not cluster.is_control:
        cluster.before_kill.callback(remaining.delay_wal_syncs(sync_delay_ms).kill)
    time.sleep(4)
    bench.begin_phase("replace")
    start_time = time.monotonic()
    operation_id = cluster.submit_operation(type="replace_node", node=outgoing.node_id, with_node=4)
    for _ in range(2 if pause_seconds and not cluster.is_control else 0):
        time.sleep(6)
        remaining.pause_process()
        time.sleep(pause_seconds)
        remaining.resume_process()
    state = cluster.wait_for_operation(operation_id, 70).get("state")
    duration_seconds = round(time.monotonic() - start_time)
    for node_id in cluster.nodes:
        network.cap_link(node_id, 10_000)
    phase = bench.collect_phases()["replace"]
    latencies = {key: phase[key] for key in ("p50_ms", "p99_ms", "max_ms")}
    verified = bench.is_history_valid()
    check_promise(
        state == "succeeded" and verified,
        "the replacement succeeds within 70 s",
        f"{state=} {duration_seconds=} {latencies} {verified=}",
    )


@mark_slow
def test_busy_link(cluster):
    check_replacement(cluster, 2400)


@mark_slow
@mark_expected_failure
def test_busy_link_in_pending_upgrade(cluster):
    """A control run starts with this release, so that followers relay the log to the learner."""
    check_replacement(cluster, 2700, is_upgrade_pending=not cluster.is_control)


@mark_slow
def test_busy_link_and_slow_disk(cluster):
    check_replacement(cluster, 2200, sync_delay_ms=100)


@mark_slow
def test_busy_link_and_pauses(cluster):
    check_replacement(cluster, 2200, pause_seconds=0.6)


@mark_slow
def test_nearly_full_link(cluster):
    check_replacement(cluster, 2200 if cluster.is_control else 2700)


@mark_slow
def test_busy_link_and_very_slow_disk(cluster):
    check_replacement(cluster, 2200, sync_delay_ms=250)
