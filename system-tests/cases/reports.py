"""Status, scrubs and the configuration check tell the truth, and retention keeps its bound."""

import os
import re
import subprocess
import time

from harness import network
from harness.file_systems import FaultyFileSystem, evict_from_page_cache
from harness.librdkafka import RecordingProducer
from harness.promise import check_equal, check_promise, mark_slow
from harness.support import LAUNCHER, check_condition, poll_until


def test_scrub_of_cached_segment(cluster):
    """The disk is corrupted after a read has filled the page cache."""
    disk = FaultyFileSystem(cluster, 3, 600)
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    RecordingProducer(cluster, "auth", record_bytes=10_000).append_records(1000)
    cluster.wait_until_healthy()
    time.sleep(3)
    cluster.run_command("node scrub 3 --wait")
    [path] = cluster.nodes[3].list_segment_files()
    path.read_bytes()
    disk.damage_sector("corrupt", path, 5_000_000)
    if cluster.is_control:
        evict_from_page_cache(path)
    report = cluster.run_command("node scrub 3 --wait").strip()
    check_promise(" 1 damaged" in report, "the scrub finds 1 damaged segment", report)


def test_empty_group_without_catalog(cluster):
    """Group 2 owns no partition, and keeps its majority while the catalog has none."""
    cluster.initialize(6, 3)
    cluster.create_topic("auth", 3 if cluster.is_control else 1)
    voter_ids = cluster.get_group(2)["voters"]
    catalog_ids = cluster.get_status()["catalog"]["voters"]
    cluster.kill_nodes(sorted(catalog_ids, key=lambda node_id: node_id in voter_ids)[:2])
    time.sleep(8)
    series = 'flotilla_replica_is_leader{group="2"}'
    check_condition(any(node.read_metric(series) for node in cluster.nodes.values()), "No leader")
    causes = [problem["cause"] for problem in cluster.list_problems()]
    check_equal([cause for cause in causes if "No leader in group 2" in cause], [])


def read_page_figure(cluster, name):
    flags = ["--headless", "--disable-gpu", "--disable-background-networking", "--dump-dom"]
    flags += ["--virtual-time-budget=2500", f"--user-data-dir={cluster.directory}/nodes/browser"]
    flags += ["--no-sandbox"] if os.geteuid() == 0 else []
    page = network.run_command(
        "chromium", *flags, f"http://{cluster.nodes[1].get_address('admin')}"
    )
    return re.search(f"{name}</dt><dd>(.*?)<", page)[1]


def test_latency_beside_lost_group(cluster):
    """Group 1 takes appends, while those of group 2 wait for a majority."""
    cluster.create_separate_partition()
    cluster.create_topic("load", 1)
    if cluster.list_partitions("load")[0]["group"] != 1:
        cluster.run_command("move load --to-group 1 --wait")
    RecordingProducer(cluster, "load").start_load(50)
    cluster.kill_nodes([4] if cluster.is_control else [4, 5])
    time.sleep(8)
    figure = read_page_figure(cluster, "append p99")
    check_promise(
        figure.endswith("s") if cluster.is_control else figure == "unknown",
        "the status page shows a p99 only while every partition has a leader",
        figure,
    )


def test_down_node_in_maintenance(cluster):
    cluster.initialize(3, 1)
    if not cluster.is_control:
        cluster.run_command("node maintenance start 3 --wait")
    cluster.kill_nodes([3])
    time.sleep(8)
    catalog_leader = cluster.nodes[cluster.get_status()["catalog"]["leader"]]
    check_equal(
        {
            "down_count": catalog_leader.read_metric('flotilla_cluster_nodes{state="down"}'),
            "running": read_page_figure(cluster, "nodes running"),
        },
        {"down_count": 1, "running": "2 of 3"},
    )


@mark_slow
def test_new_age_limit(cluster):
    """Records of 120 s get a limit of 90 s. The bound is two steps, two checks and 5 s."""
    cluster.initialize(3, 1)
    cluster.run_command(
        f"topic create auth --retention {'4m' if cluster.is_control else 'unlimited'}"
    )
    RecordingProducer(cluster, "auth").append_records(10)
    time.sleep(120)
    cluster.run_command("topic alter auth --retention 90s --yes")
    poll_until(lambda: cluster.list_partitions("auth")[0]["start_offset"] == 10, 25)
    check_equal(
        f"start_offset={cluster.list_partitions('auth')[0]['start_offset']}", "start_offset=10"
    )


@mark_slow
def test_hung_state_disk(cluster):
    """Each sync of the leader's marker blocks while a topic that keeps 1 MB receives 400 MB."""
    cluster.initialize(3, 1)
    cluster.run_command("topic create auth --retention-bytes 1M")
    producer = RecordingProducer(cluster, "auth", record_bytes=100_000).append_records(1)
    node = cluster.get_leader()
    if not cluster.is_control:
        marker_path = node.state_directory / "wal-marker"
        delay = node.inject_delay("wal", "fsync,fdatasync", "delay_enter=600s", marker_path)
        cluster.before_kill.callback(delay.kill)
    time.sleep(3)
    for _ in range(8):
        producer.append_records(500)
        time.sleep(1)
    wal_mib = sum(map(os.path.getsize, node.data_directory.glob("wal/*.wal"))) >> 20
    check_promise(wal_mib < 300, "wal_mib<300", f"{wal_mib=}")
    if not cluster.is_control:
        problem_count = poll_until(lambda: cluster.count_problems("node_stalled"), 30)
        check_equal(f"{problem_count=}", "problem_count=1")


def test_comment_after_setting(cluster):
    path = cluster.directory / "server.properties"
    path.write_text(f"node-id=1\ndata-directory=/srv/d{' ' * cluster.is_control}# main disk\n")
    result = cluster.try_command(f"server --config {path} --check-config")
    check_equal(f"exit_status={result.returncode}", "exit_status=2")


def test_documented_java_option(cluster):
    options = "" if cluster.is_control else "-XX:-AOTCompileEagerly"
    environment = os.environ | {"FLOTILLA_JAVA_OPTIONS": options}
    exit_status = subprocess.run([LAUNCHER, "--version"], env=environment).returncode
    check_equal(f"{exit_status=}", "exit_status=0")
