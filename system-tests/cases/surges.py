"""Load far above the capacity of a CPU, a link or a disk does not make a group collapse.

Each case logs its figures. The bounds are wide, because they must hold on any idle machine.
"""

import os
import time

import pytest

from harness import network
from harness.bench import NO_READERS, Bench, set_affinity
from harness.promise import check_promise, mark_slow, mark_timed
from harness.support import check_condition, log_event, wait_until

pytestmark = [mark_timed, mark_slow]

CPUS = sorted(os.sched_getaffinity(0))
SURGE_SECONDS = 12
SMALL_RECORDS = "--partitions 4000 --record-size 200"
LARGE_RECORDS = "--partitions 100 --record-size 2000"


def initialize_cluster(cluster):
    """The data is in memory, so that only the resource that a case limits is saturated."""
    check_condition(len(CPUS) >= 4, f"This case needs 4 CPUs: cpu_count={len(CPUS)}")
    os.sched_setaffinity(0, CPUS[1:])
    (cluster.directory / "nodes").mkdir()
    network.run_command("mount", "-t", "tmpfs", "tmpfs", cluster.directory / "nodes")
    cluster.heap_mb, cluster.java_options = 1024, "-XX:ActiveProcessorCount=2"
    cluster.initialize(3, 1)
    if cluster.tls_directory:
        cluster.run_command("user create admin --generate-password")
        cluster.run_command("acl grant admin read,write,manage --topic bench")


def pin_nodes(cluster, cpus):
    for node in cluster.nodes.values():
        set_affinity(node.process, cpus)


def start_load(cluster, name, records, rate, client_count=100):
    flags = f"--zipf 0 --clients {client_count} --threads 3 --warmup 1s --timeout 5s {NO_READERS}"
    return Bench(cluster, name, f"{records} {flags} --rate {rate}").wait_for_steady_phase()


def count_terms(cluster):
    status = cluster.get_status()
    return sum(group["term"] for group in [status["catalog"], *status["groups"]])


def measure_goodput(cluster):
    """Returns the records that are stored per second."""

    def sample_record_count():
        offsets = [entry["end_offset"] for entry in cluster.call_admin(path).get("partitions", [])]
        return offsets and None not in offsets and (sum(offsets), time.monotonic())

    path = "/v1/topics/bench"
    time.sleep(3)
    first_count, start_time = wait_until("all end offsets are known", sample_record_count, 60)
    time.sleep(SURGE_SECONDS)
    last_count, end_time = wait_until("all end offsets are known", sample_record_count, 60)
    return round((last_count - first_count) / (end_time - start_time))


def check_surges(cluster, records, rates, limit_capacity, is_established=False):
    """Offers each rate beside a small load. Established producers start before the limit."""
    base = start_load(cluster, "base", f"{records} --client stock", 200, client_count=2)
    start_load(cluster, "warm-up", records, rates[0]).collect_phases()
    first_term_count, goodputs = count_terms(cluster), []
    for rate in rates:
        limit_capacity(not is_established)
        surge = start_load(cluster, f"surge-{rate}", records, 1000 if cluster.is_control else rate)
        if is_established:
            time.sleep(5)
            limit_capacity(True)
        base.begin_phase(f"surge-{rate}")
        goodputs.append(measure_goodput(cluster))
        surge.process.kill()
        base.begin_phase(f"recovery-{rate}")
        time.sleep(1.6)
        base.begin_phase(f"after-{rate}")
        time.sleep(3)
        base.begin_phase(f"start-{rate}")
    election_count = count_terms(cluster) - first_term_count
    stalled_count = cluster.count_problems("node_stalled")
    limit_capacity(False)
    phases = base.collect_phases()
    surge_p99_ms, after_p99_ms = (
        [float(phases[f"{name}-{rate}"]["p99_ms"]) for rate in rates] for name in ("surge", "after")
    )
    log_event(f"{rates=} {goodputs=} {surge_p99_ms=} {after_p99_ms=}")
    verified = base.is_history_valid()
    check_promise(
        goodputs[-1] >= 0.5 * max(goodputs)
        and max(after_p99_ms) < 1000
        and not (election_count or stalled_count)
        and verified,
        "half of the best goodput, a p99 below 1,000 ms 2 s later, no election, no node_stalled",
        f"{goodputs=} {after_p99_ms=} {election_count=} {stalled_count=} {verified=}",
    )


@pytest.mark.parametrize("producers", ["new", "established", "tls"])
def test_saturated_cpu(cluster, producers):
    """Three nodes share one CPU, and almost every batch has one record."""
    if producers == "tls":
        cluster.enable_tls()
    initialize_cluster(cluster)
    check_surges(
        cluster,
        SMALL_RECORDS,
        [60_000, 120_000, 500_000],
        lambda is_limited: pin_nodes(cluster, CPUS[:1] if is_limited else CPUS),
        is_established=producers == "established",
    )


def test_saturated_link(cluster):
    """Links of 100 Mbit/s carry about 2,900 records per second to both followers."""

    def cap_links(is_limited):
        for node_id in cluster.nodes:
            network.cap_link(node_id, 100 if is_limited else 10_000)

    initialize_cluster(cluster)
    check_surges(cluster, LARGE_RECORDS, [2200, 4000, 15_000], cap_links)


def test_saturated_disk(cluster):
    """Each write of a WAL, of up to 512 KiB, takes 20 ms."""
    delays = []

    def delay_writes(is_limited):
        while delays:
            delays[-1].terminate()
            delays.pop().wait()
        if is_limited:
            nodes = cluster.nodes.values()
            delays.extend(node.inject_delay("wal", "pwrite64", "delay_exit=20ms") for node in nodes)

    initialize_cluster(cluster)
    check_surges(cluster, LARGE_RECORDS, [7000, 14_000, 50_000], delay_writes)
