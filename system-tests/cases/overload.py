"""Operations and surges under load. These cases need 8 idle CPUs, and use 1 GiB heaps."""

import json
import os
import time

from harness import network, wire
from harness.bench import NO_READERS, Bench, set_affinity
from harness.drivers import Driver, build_go_program
from harness.promise import check_promise, mark_slow, mark_timed
from harness.support import check_condition

pytestmark = mark_timed

CPUS = sorted(os.sched_getaffinity(0))[:8]


def initialize_cluster(cluster, processor_count, group_count=1, heap_mb=1024):
    check_condition(len(CPUS) == 8, f"This case needs 8 CPUs: cpu_count={len(CPUS)}")
    os.sched_setaffinity(0, CPUS)
    cluster.heap_mb, cluster.java_options = heap_mb, f"-XX:ActiveProcessorCount={processor_count}"
    cluster.initialize(3, group_count)


def cap_links(cluster, megabits_per_second):
    for node_id in cluster.nodes:
        network.cap_link(node_id, megabits_per_second)


@mark_slow
def test_replacement_on_busy_link(cluster):
    """A follower is replaced while appends take 75% of the leader's link."""
    initialize_cluster(cluster, 2)
    cluster.add_nodes([4])
    flags = f"--partitions 48 --zipf 0 --clients 50 --record-size 2000 --warmup 5s {NO_READERS}"
    bench = Bench(cluster, "load", f"{flags} --rate {1000 if cluster.is_control else 2200}")
    bench.wait_for_steady_phase()
    cap_links(cluster, 100)
    time.sleep(6)
    bench.begin_phase("replace")
    node_id = cluster.list_followers()[-1].node_id
    operation_id = cluster.submit_operation(type="replace_node", node=node_id, with_node=4)
    state = cluster.wait_for_operation(operation_id, 60).get("state")
    time.sleep(6)
    cap_links(cluster, 10_000)
    max_ms = float(bench.collect_phases()["replace"]["max_ms"])
    verified = bench.is_history_valid()
    check_promise(
        state == "succeeded" and max_ms < 2000 and verified,
        "the replacement succeeds within 60 s, and no append takes 2,000 ms",
        f"{state=} {max_ms=} {verified=}",
    )


@mark_slow
def test_recovery_after_surge(cluster):
    """Java producers run at half the capacity, and others overload the link for 10 s."""
    initialize_cluster(cluster, 1)
    flags = "--client stock --clients 200 --partitions 100 --record-size 500 --request-timeout 1s"
    base = Bench(cluster, "base", f"{flags} --rate 5000 --warmup 8s {NO_READERS}")
    base.wait_for_steady_phase()
    cap_links(cluster, 100)
    time.sleep(4)
    first_term = cluster.get_group()["term"]
    rate = 500 if cluster.is_control else 15_000
    surge = Bench(cluster, "surge", f"{flags} --rate {rate} --warmup 0s --threads 4 {NO_READERS}")
    surge.wait_for_steady_phase()
    time.sleep(10)
    surge.process.kill()
    time.sleep(24)
    base.begin_phase("final")
    time.sleep(6)
    election_count = cluster.get_group()["term"] - first_term
    cap_links(cluster, 10_000)
    p99_ms = float(base.collect_phases()["final"]["p99_ms"])
    verified = base.is_history_valid()
    check_promise(
        p99_ms < 1000 and not election_count and verified,
        "no election, and a p99 below 1,000 ms from 24 s after the surge",
        f"{p99_ms=} {election_count=} {verified=}",
    )


@mark_slow
def test_move_with_tls_clients(cluster):
    """300 partitions with 5,000 clients move to a leader that has four CPUs and no connections."""

    def move_partitions(group_id):
        partitions = [f"bench:{index}" for index in range(300)]
        return cluster.submit_operation(type="move", partitions=partitions, to_group=group_id)

    program, password = build_go_program(cluster, "tls_clients.go"), "password-of-the-load"
    if not cluster.is_control:
        cluster.enable_tls()
    initialize_cluster(cluster, 4, group_count=2, heap_mb=1536)
    cluster.create_topic("bench", 300)
    if not cluster.is_control:
        (cluster.directory / "password").write_text(password)
        cluster.run_command(f"user create load --new-password-file {cluster.directory}/password")
        cluster.run_command("acl grant load write --topic bench")
    cluster.wait_for_operation(move_partitions(1), 60)
    cluster.wait_for_distinct_leaders()
    source, destination = cluster.get_leader(1), cluster.get_leader(2)
    authority = "-" if cluster.is_control else cluster.tls_directory / "ca.crt"
    addresses = source.get_address("kafka"), destination.get_address("kafka")
    prefix = "taskset", "--cpu-list", ",".join(map(str, CPUS[4:]))
    clients = Driver(*prefix, program, authority, password, *addresses, 5000, 500)
    for _ in range(8):
        clients.read_line()
    for node in cluster.nodes.values():
        set_affinity(node.process, CPUS[:4] if node is destination else CPUS[4:])
    for _ in range(2):
        clients.read_line()
    move_partitions(2)
    max_ms = max(json.loads(clients.read_line())["max_ms"] for _ in range(9))
    check_promise(max_ms <= 2000, "no append takes over 2,000 ms", f"{max_ms=}")


@mark_slow
def test_stalled_readers(cluster):
    """20 readers of a backlog stop reading their sockets, while others read the tail."""
    initialize_cluster(cluster, 4)
    cluster.create_topic("backlog")
    cluster.append_megabytes("backlog", 5)
    flags = "--partitions 16 --rate 1000 --clients 10 --warmup 4s"
    bench = Bench(cluster, "load", f"{flags} --tail-readers 3 --history-readers 0 --probe-rate 0")
    bench.wait_for_steady_phase()
    time.sleep(3)
    bench.begin_phase("stalled")
    leader = cluster.get_leader()
    connections = [wire.KafkaConnection(leader) for _ in range(0 if cluster.is_control else 20)]
    for connection in connections:
        for _ in range(100):
            connection.send_request(wire.FETCH, 4, wire.encode_fetch("backlog", [0], 0, 0))
    time.sleep(8)
    p99_ms = float(bench.collect_phases()["stalled"]["tail_read_p99_ms"])
    check_promise(p99_ms < 500, "the other readers' p99 stays below 500 ms", f"{p99_ms=}")
