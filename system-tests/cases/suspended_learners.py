"""The suspension of learners on a busy link blocks no repair."""

import time

from harness import network
from harness.bench import NO_READERS, Bench
from harness.promise import check_equal, check_promise, mark_slow
from harness.support import wait_until


@mark_slow
def test_voter_dies_during_replacement(cluster):
    """The leader dies early in a follower's replacement at 75% of the link, or 37% in a control."""
    cluster.initialize(3, 1)
    cluster.add_nodes([4, 5])
    flags = f"--partitions 48 --zipf 0 --clients 20 --record-size 2000 --warmup 3s {NO_READERS}"
    bench = Bench(cluster, "load", f"{flags} --rate {1100 if cluster.is_control else 2200}")
    bench.wait_for_steady_phase()
    for node_id in cluster.nodes:
        network.cap_link(node_id, 100)
    time.sleep(4)
    leader, outgoing = cluster.get_leader(), cluster.list_followers()[-1]
    operation_id = cluster.submit_operation(type="replace_node", node=outgoing.node_id, with_node=4)
    wait_until("group 1 has a learner", lambda: cluster.get_group()["learners"], 10)
    time.sleep(0.5)
    cluster.kill_nodes([leader.node_id])
    check_equal(cluster.wait_for_operation(operation_id, 90).get("state"), "succeeded")


@mark_slow
def test_slow_disk_beside_outgoing_voter(cluster):
    """One follower's fsyncs take 400 ms. The other is replaced, and pauses once for 0.6 s."""
    cluster.initialize(3, 1)
    cluster.add_nodes([4])
    flags = f"--partitions 8 --clients 8 --rate 200 --warmup 2s {NO_READERS}"
    bench = Bench(cluster, "load", flags).wait_for_steady_phase()
    slow, outgoing = cluster.list_followers()
    delay = slow.delay_wal_syncs(400)
    time.sleep(2)
    cluster.submit_operation(type="replace_node", node=outgoing.node_id, with_node=4)
    time.sleep(5)
    if not cluster.is_control:
        outgoing.pause_process()
        time.sleep(0.6)
        outgoing.resume_process()
    time.sleep(3)
    bench.begin_phase("after")
    time.sleep(15)
    bench.begin_phase("last")
    delay.kill()
    p50_ms = float(bench.collect_phases()["after"]["p50_ms"])
    verified = bench.is_history_valid()
    check_promise(
        p50_ms < 100 and verified,
        "a median below 100 ms from 3 s after the pause",
        f"{p50_ms=} {verified=}",
    )
