"""Backups to a real S3 server, which fails, and `flotilla backup --follow`."""

import json
import os
import signal
import time
from unittest import mock

import pytest

from cases.backups import check_refusal, load_cluster
from cases.mirrors import create_standby
from harness.backups import finish_command, get_target, replace_cluster, start_paused_command
from harness.promise import (
    check_equal,
    check_promise,
    mark_ci,
    mark_slow,
    mark_timed,
)
from harness.s3_server import BUCKET, S3Server, select_base_port
from harness.support import check_condition, log_event, start_thread, wait_until

PREFIX = "site-a/payments"
TARGET = f"s3://{BUCKET}/{PREFIX}"
FIRST_PACK_KEY = f"{PREFIX}/packs/000000000001"
FIRST_MANIFEST_KEY = f"{PREFIX}/manifests/000000000001"


@pytest.fixture
def server(cluster):
    s3_server = S3Server(os.environ["SEAWEEDFS_PATH"], cluster.directory / "s3", select_base_port())
    cluster.before_kill.enter_context(s3_server).create_bucket()
    return s3_server


class FollowingBackup:
    """A process of `flotilla backup --follow`, and its reports."""

    def __init__(self, cluster, target, flags=""):
        self.process = cluster.start_command(f"backup {target} --follow --json {flags}")
        cluster.before_kill.callback(self.process.kill)
        self.reports, self.warnings = [], []
        start_thread(self._read_lines, self.process.stdout, json.loads, self.reports)
        start_thread(self._read_lines, self.process.stderr, str, self.warnings)

    @staticmethod
    def _read_lines(stream, parse_line, results):
        for line in stream:
            log_event(line.strip())
            results.append(parse_line(line))

    def wait_for_backup(self, timeout_seconds=120):
        """Returns when the target has all that was acknowledged before this call."""
        now_ms = time.time() * 1000

        def is_complete():
            check_promise(self.process.poll() is None, "the backup runs", self.warnings[-3:])
            return self.reports and self.reports[-1]["complete_until_ms"] > now_ms

        wait_until("a later backup is complete", is_complete, timeout_seconds, interval_seconds=1)

    def count_descriptors(self):
        return len(os.listdir(f"/proc/{self.process.pid}/fd"))


def check_restore(cluster, producer, target=TARGET):
    cluster.run_command(f"backup verify {target}")
    replace_cluster(cluster, 1, 1)
    cluster.run_command(f"restore {target}")
    check_equal(producer.find_violations(), [])


@mark_ci
def test_incremental_backup_and_refusals(cluster, server):
    producer = load_cluster(cluster, 8000)
    check_refusal(cluster, "backup s3://missing/payments", "NoSuchBucket")
    with mock.patch.dict(os.environ, AWS_SECRET_ACCESS_KEY="wrong"):
        check_refusal(cluster, f"backup {TARGET}", "SignatureDoesNotMatch")
    cluster.run_command(f"backup {TARGET}")
    producer.append_records(400)
    copied_bytes = json.loads(cluster.run_command(f"backup {TARGET}/ --json"))["bytes_copied"]
    check_promise(400_000 < copied_bytes < 440_000, "only the new records", copied_bytes)
    check_restore(cluster, producer)


def test_damaged_objects_and_unusable_targets(cluster, server):
    load_cluster(cluster, 8000)
    cluster.run_command(f"backup {TARGET}")
    replace_cluster(cluster, 1, 1)
    check_refusal(cluster, f"backup {TARGET}", "another cluster")
    for key in (FIRST_PACK_KEY, FIRST_MANIFEST_KEY):
        original = server.call_server("GET", key)
        changed = original[:100] + bytes([original[100] ^ 1]) + original[101:]
        for method, body in (("PUT", changed), ("PUT", original[:-1]), ("DELETE", None)):
            server.call_server(method, key, body)
            for command in ("backup verify", "restore"):
                expected_text = f"damaged: {key.removeprefix(PREFIX + '/')}"
                check_refusal(cluster, f"{command} {TARGET}", expected_text)
        server.call_server("PUT", key, original)
    for command in ("backup verify", "restore"):
        check_refusal(cluster, f"{command} {TARGET}-other", "no complete backup")
        check_refusal(cluster, f"{command} s3://missing", "NoSuchBucket")
        with mock.patch.dict(os.environ, AWS_ACCESS_KEY_ID="wrong"):
            check_refusal(cluster, f"{command} {TARGET}", "InvalidAccessKeyId")
    server.kill_server()
    check_refusal(cluster, f"backup {TARGET}", "Connection refused")


def interrupt_server(server, process):
    """Resumes process during a pause that exceeds its socket timeout, and then a restart."""
    server.signal_server(signal.SIGSTOP)
    process.send_signal(signal.SIGCONT)
    time.sleep(20)
    check_condition(process.poll() is None, "The command has ended without its server")
    server.signal_server(signal.SIGCONT)
    time.sleep(0.1)
    server.kill_server()
    time.sleep(3)
    server.start_server()
    finish_command(process)


@mark_slow
def test_paused_and_killed_server(cluster, server):
    producer = load_cluster(cluster, 4000, 100_000, partitions=[0, 1])
    process = start_paused_command(
        cluster, f"backup {TARGET}", lambda: server.has_object(FIRST_PACK_KEY)
    )
    interrupt_server(server, process)
    total_bytes = json.loads(cluster.run_command(f"backup verify {TARGET} --json"))["bytes_total"]
    check_promise(total_bytes < 401e6, "one copy of each record", total_bytes)

    replace_cluster(cluster, 1, 1)
    with mock.patch.dict(os.environ, FLOTILLA_JAVA_OPTIONS="-Xmx256m"):
        process = start_paused_command(
            cluster, f"restore {TARGET}", lambda: cluster.count_records("auth")
        )
    interrupt_server(server, process)
    check_equal(producer.find_violations(), [])


def test_concurrent_backups(cluster, server):
    producer = load_cluster(cluster, 1500, 100_000)
    processes = [cluster.start_command(f"backup {TARGET}") for _ in range(3)]
    for process in processes:
        _, errors = process.communicate(timeout=120)
        is_expected = process.returncode == 0 or "another backup is writing" in errors
        check_promise(is_expected, "success or a conflict", errors)
    cluster.run_command(f"backup {TARGET}")
    check_restore(cluster, producer)


@mark_slow
def test_follow_through_outages(cluster, server):
    producer = load_cluster(cluster, 100).start_load(500)
    backup = FollowingBackup(cluster, TARGET, "--interval 1s")
    backup.wait_for_backup()
    cluster.run_command("resize --groups 1 --wait --yes")
    backup.wait_for_backup()
    server.kill_server()
    wait_until("the retries time out", lambda: "refused" in "".join(backup.warnings), 120)
    server.start_server()
    backup.wait_for_backup()
    cluster.try_command(f"backup {TARGET}")
    backup.wait_for_backup()
    cluster.kill_nodes([1, 2, 3])
    time.sleep(5)
    cluster.add_nodes([1, 2, 3])
    producer.stop_load()
    backup.wait_for_backup()
    backup.process.kill()
    check_restore(cluster, producer)


@mark_timed
@pytest.mark.parametrize("uses_s3", [False, True])
def test_lag_of_follow(cluster, server, uses_s3):
    target = TARGET if uses_s3 else get_target(cluster)
    producer = load_cluster(cluster, 400, partitions=range(400)).start_load(2000)
    backup = FollowingBackup(cluster, target)
    wait_until("8 backups are complete", lambda: len(backup.reports) >= 8, 120)
    producer.stop_load()
    time.sleep(10)
    backup.process.kill()
    lags = [report["lag_ms"] for report in backup.reports[2:]]
    check_promise(max(lags) < 10_000, "a lag below 10 s", lags)
    check_restore(cluster, producer, target)


def test_idle_follow_adds_no_objects_or_connections(cluster):
    load_cluster(cluster, 400)
    backup = FollowingBackup(cluster, get_target(cluster), "--interval 10ms")
    backup.wait_for_backup()
    initial_count, report_count = backup.count_descriptors(), len(backup.reports) + 100
    wait_until("100 more backups are complete", lambda: len(backup.reports) >= report_count, 120)
    added_count = backup.count_descriptors() - initial_count
    check_promise(added_count < 20, "under 20 further descriptors", added_count)
    check_equal({report["number"] for report in backup.reports}, {1})


def test_prefix_with_dot_segment(cluster, server):
    load_cluster(cluster, 100)
    target = TARGET if cluster.is_control else f"s3://{BUCKET}/./{PREFIX}"
    is_refused = cluster.try_command(f"backup {target}").returncode != 0
    result = cluster.try_command(f"backup verify {target}")
    check_promise(is_refused or not result.returncode, "a refusal or a backup", result.stderr)


def test_follow_after_deleted_pack(cluster, server):
    producer = load_cluster(cluster, 100)
    backup = FollowingBackup(cluster, TARGET, "--interval 1s")
    backup.wait_for_backup()
    server.call_server("DELETE", FIRST_PACK_KEY)
    deletion_ms = time.time() * 1000
    producer.append_records(100)
    wait_until("the backup has failed", backup.process.poll, 60)
    wait_until("the error names the pack", lambda: "000001 is missing" in str(backup.warnings), 10)
    report = backup.reports[-1]
    check_promise(report["complete_until_ms"] <= deletion_ms, "no later report", report)


def test_interrupted_restore_before_later_backup(cluster, server):
    load_cluster(cluster, 1000, 100_000)
    cluster.run_command(f"backup {TARGET}")
    standby = create_standby(cluster)
    command_line = f"restore {TARGET}"
    start_paused_command(standby, command_line, lambda: standby.count_records("auth")).kill()
    if not cluster.is_control:
        cluster.run_command(f"backup {TARGET}")
    result = standby.try_command(command_line)
    check_promise(not result.returncode, "the restore continues", result.stderr)
