"""A group with a healthy majority serves, whatever keeps its leader from making progress."""

import contextlib
import itertools
import os
import signal
import socket
import subprocess
import time

from harness import network
from harness.bench import NO_READERS, Bench
from harness.file_systems import LoopFileSystem
from harness.librdkafka import FAILOVER_SETTINGS, RecordingProducer
from harness.promise import check_equal, check_promise, mark_expected_failure, mark_slow
from harness.support import poll_until, wait_until

WRITE_CALLS = "pwrite64,fsync,fdatasync,syncfs"


def start_load(cluster, rate, record_bytes=100, node_count=3, settings=None):
    cluster.initialize(node_count, 1)
    cluster.create_topic("auth", 4)
    settings = FAILOVER_SETTINGS | (settings or {})
    producer = RecordingProducer(cluster, "auth", range(4), record_bytes, settings=settings)
    producer.start_load(rate)
    time.sleep(5)
    return producer


def check_stall(producer, limit_seconds, observation_seconds):
    start_time = time.monotonic()
    poll_until(lambda: producer.get_longest_stall(start_time) >= limit_seconds, observation_seconds)
    stall_seconds = producer.get_longest_stall(start_time)
    check_promise(
        stall_seconds < limit_seconds, f"stall_seconds<{limit_seconds}", f"{stall_seconds=}"
    )


def check_history(producer):
    check_equal(producer.stop_load().find_violations(), [])


def get_faulty_node(cluster):
    return cluster.list_followers()[0] if cluster.is_control else cluster.get_leader()


@mark_slow
def test_hung_segment_write(cluster):
    producer = start_load(cluster, 50, 50_000)
    delay = get_faulty_node(cluster).inject_delay("segment-write", WRITE_CALLS, "delay_enter=600s")
    cluster.before_kill.callback(delay.kill)
    check_stall(producer, 10, 120)
    delay.kill()
    check_history(producer)


@mark_slow
def test_hung_reads(cluster):
    """All I/O of the leader hangs while clients only read."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    cluster.append_megabytes("auth", 40)
    time.sleep(25)
    delay = get_faulty_node(cluster).inject_delay(
        ("segment", "wal", "manifest"), "pread64," + WRITE_CALLS, "delay_enter=600s"
    )
    cluster.before_kill.callback(delay.kill)
    time.sleep(2)
    result = cluster.try_command("read auth", timeout_seconds=60)
    check_equal(f"exit_status={result.returncode}", "exit_status=0")


@mark_slow
def test_no_free_inodes(cluster):
    disks = {node_id: LoopFileSystem(cluster, node_id, 1024, "-N2000") for node_id in (1, 2, 3)}
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    producer = RecordingProducer(cluster, "auth", record_bytes=20_000).append_records(100)
    mount_point = disks[get_faulty_node(cluster).node_id].mount_point
    with contextlib.suppress(OSError):
        for index in itertools.count():
            (mount_point / str(index)).touch()
    check_equal(f"acknowledged={producer.try_appends(10_000, 90)}", "acknowledged=10000")


def test_large_packets_are_lost(cluster):
    """The followers lose the leader's packets above 1,000 bytes, or in a control run all."""
    producer = start_load(cluster, 50, 2000)
    follower_ids = [node.node_id for node in cluster.list_followers()]
    condition = "" if cluster.is_control else "meta length > 1000"
    rule = network.create_drop_rule([cluster.get_leader().node_id], follower_ids, condition)
    network.set_rules([rule])
    check_stall(producer, 15, 60)
    network.set_rules([])
    check_history(producer)


def test_blocked_log_pipe(cluster):
    """The reader of the leader's standard error stops, and a request then logs one line."""
    readers = {}
    for node in map(cluster.get_node, (1, 2, 3)):
        readers[node] = subprocess.Popen(
            "cat", stdin=subprocess.PIPE, stdout=node.log_path.open("a")
        )
        cluster.start_node(node.node_id, readers[node].stdin)
    producer = start_load(cluster, 50)
    leader = cluster.get_leader()
    if not cluster.is_control:
        readers[leader].send_signal(signal.SIGSTOP)
        descriptor = os.open(f"/proc/{leader.process.pid}/fd/2", os.O_WRONLY | os.O_NONBLOCK)
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(descriptor, b"\n")
    time.sleep(1)
    with socket.create_connection((leader.host, leader.ports["kafka"])) as connection:
        connection.sendall(b"GET / HTTP/1.0\r\n\r\n")
        check_stall(producer, 10, 60)
    leader.process.terminate()
    check_equal(poll_until(cluster.list_exited_ids, 30), [leader.node_id])
    check_history(producer)


@mark_slow
def test_election_with_slow_syncs(cluster):
    producer = start_load(cluster, 20, settings={"socket.timeout.ms": 10_000})
    delay_ms = 20 if cluster.is_control else 260
    delays = [node.delay_wal_syncs(delay_ms) for node in cluster.nodes.values()]
    time.sleep(15)
    cluster.kill_nodes([cluster.get_leader().node_id])
    check_stall(producer, 30, 40)
    for delay in delays:
        delay.terminate()
    check_history(producer)


def check_replacement_under_load(cluster, sync_delay_ms):
    """The leader is replaced under steady appends, which needs a transfer of its leadership."""
    producer = start_load(cluster, 20, node_count=4)
    # Without idempotence a producer has no limit of five unacknowledged batches.
    settings = FAILOVER_SETTINGS | {"enable.idempotence": False, "retries": 0, "linger.ms": 0}
    load = RecordingProducer(cluster, "auth", range(4), settings=settings).start_load(200)
    for node in cluster.nodes.values():
        node.delay_wal_syncs(5 if cluster.is_control else sync_delay_ms)
    time.sleep(5)
    command_line = f"node replace {cluster.get_leader().node_id} --with 4 --wait --yes"
    result = cluster.try_command(command_line, timeout_seconds=90)
    check_equal(f"exit_status={result.returncode}", "exit_status=0")
    # The reader of the history ends only at a Fetch without records for each partition.
    producer.stop_load()
    load.stop_load()
    check_history(producer)


@mark_slow
def test_replacement_with_slow_syncs(cluster):
    check_replacement_under_load(cluster, 80)


@mark_slow
def test_promotion_with_slow_syncs(cluster):
    check_replacement_under_load(cluster, 200)


@mark_slow
@mark_expected_failure
def test_saturated_links(cluster):
    """For 45 s, clients offer 20 MB/s to three nodes whose links carry 5 MB/s each."""
    cluster.initialize(3, 3)
    wait_until(
        "each node leads one group",
        lambda: len({group["leader"] for group in cluster.get_status()["groups"]} - {None}) == 3,
        60,
    )
    flags = "--clients 50 --record-size 20000 --rate 1000 --partitions 30 --warmup 1s"
    bench = Bench(cluster, "load", f"{flags} {NO_READERS}").wait_for_steady_phase()
    time.sleep(3)
    for node_id in cluster.nodes:
        network.cap_link(node_id, 10_000 if cluster.is_control else 40)
    time.sleep(45)
    bench.process.kill()
    for node_id in cluster.nodes:
        network.cap_link(node_id, 10_000)
    time.sleep(10)
    check_equal(f"stalled_count={cluster.count_problems('node_stalled')}", "stalled_count=0")


@mark_slow
def test_link_between_two_leaders(cluster):
    """Only the link between the catalog's leader and the leader of group 2 fails."""

    def is_successful(command_line, input_text=""):
        return not cluster.try_command(command_line, input_text, node_ids=[catalog_id]).returncode

    cluster.initialize(6, 2)
    cluster.run_command("topic create auth --partitions 4 --retention 10s")
    time.sleep(12)
    catalog_id = cluster.get_status()["catalog"]["leader"]
    indexes = [entry["index"] for entry in cluster.list_partitions("auth") if entry["group"] == 2]
    if not cluster.is_control:
        cluster.cut_links([catalog_id], [cluster.get_leader(2).node_id])
    deadline = time.monotonic() + 90
    time.sleep(6)
    results = {
        "append": is_successful(f"append auth:{indexes[1]}", "record\n"),
        "submission": is_successful(f"move auth:{indexes[0]} --to-group 1"),
        "creation": is_successful("topic create second --partitions 4"),
    }
    time.sleep(max(0, deadline - time.monotonic()))
    operations = cluster.require_admin("/v1/operations")["operations"]
    results["move"] = [operation["state"] for operation in operations] == ["succeeded"]
    results["retention"] = not cluster.run_command(f"read auth:{indexes[1]}")
    results["deletion"] = is_successful("topic delete auth --yes")
    results["leader"] = bool(cluster.get_group(2)["leader"])
    check_equal(f"failed={[name for name, held in results.items() if not held]}", "failed=[]")
