"""Runs the mirror and the backups, and records what their targets contain."""

import contextlib
import json
import os
import random
import signal
import subprocess
import time
from collections.abc import Iterable
from pathlib import Path

from confluent_kafka import OFFSET_INVALID, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient

from group_clients import SUBSCRIBER_GROUP, create_group_consumer
from group_protocol import ACTIVE_GROUPS, IDLE_GROUPS
from harness.case_cluster import CaseCluster
from harness.s3_server import BUCKET, S3Server, select_base_port
from harness.support import log_event, poll_until, start_thread, wait_until
from history import NO_OFFSET, PARTITION_COUNT, TOPIC, Recorder, compute_digest
from release.promises.clients import (
    APPLICATION_USER,
    connect_to_node,
    read_to_end,
    scan_compacted_partition,
    try_append,
)
from release.promises.events import COMPACTED_PARTITIONS, CopyAppend, CopyCommit, CopyEnd, CopyLog
from stock_clients import (
    PARTITIONS,
    RECOMMENDED_SETTINGS,
    SCAN_TIMEOUT_SECONDS,
    create_settings,
    query_end_offsets,
    refresh_metadata,
    wait_for_end_offsets,
)

# A report has no timestamp, so its delay in the pipe makes its bound appear later than it is.
REPORT_DELAY_SECONDS = 1


class MirrorProcess:
    """Keeps the bounds that the latest report of `flotilla mirror` has stated."""

    def __init__(
        self, source: CaseCluster, target: CaseCluster, properties_path: Path, recorder: Recorder
    ) -> None:
        self._source = source
        self._target = target
        self._recorder = recorder
        self._flags = f"--source-config {properties_path} --json --report-interval 1s"
        self._admin = AdminClient(create_settings(target.get_bootstrap(), RECOMMENDED_SETTINGS))
        self.record_bound_time = self.commit_bound_time = 0.0
        self._start_process()

    def _start_process(self) -> None:
        command_line = f"mirror --source {self._source.get_bootstrap()} {self._flags}"
        with (self._target.directory / "mirror.log").open("a") as log:
            self._process = self._target.start_command(command_line, stderr=log)
        start_thread(self._read_reports, self._process)

    def _read_reports(self, process: subprocess.Popen) -> None:
        for line in process.stdout:
            report_time, report = time.monotonic() - REPORT_DELAY_SECONDS, json.loads(line)
            with (self._target.directory / "mirror.log").open("a") as log:
                log.write(f"{time.time():.3f} {line}")
            if (lag_ms := report.get("lag_ms")) is not None:
                self.record_bound_time = report_time - lag_ms / 1000
            if (lag_ms := report.get("committed_offsets_lag_ms")) is not None:
                self.commit_bound_time = report_time - lag_ms / 1000

    def restart_process(self) -> None:
        exit_status = self._process.poll()
        self._recorder.record_check("mirror-command", exit_status is None, f"{exit_status=}")
        log_event("kill the mirror")
        self._process.kill()
        self._start_process()

    def probe_target(self) -> None:
        time.sleep(0.5)
        bound_time = self.record_bound_time
        refresh_metadata(self._admin)
        for partition, end_offset in query_end_offsets(self._admin, PARTITIONS).items():
            self._recorder.record_event(CopyEnd(partition, bound_time, end_offset))
        for node_id in self._target.list_running_ids():
            with (
                contextlib.suppress(OSError),
                connect_to_node(
                    self._target.tls_directory, APPLICATION_USER, node_id
                ) as connection,
            ):
                is_refused = not try_append(connection, TOPIC, random.choice(PARTITIONS))
                self._recorder.record_check("mirror-writes", is_refused, f"{node_id=}")

    def wait_for_exit(self) -> None:
        with contextlib.suppress(subprocess.TimeoutExpired):
            self._process.wait(60)
        exit_status = self._process.poll()
        self._recorder.record_check("mirror-command", exit_status == 0, f"final {exit_status=}")
        self._process.kill()


class BackupSeries:
    """Adds backups to one target, and kills every third command."""

    def __init__(self, cluster: CaseCluster, generator: random.Random) -> None:
        self._cluster = cluster
        self._generator = generator
        self.target = cluster.directory / "nodes" / "backup"
        self.start_times: dict[int, float] = {}  # By the number of the backup.

    def add_backups(self) -> None:
        time.sleep(self._generator.uniform(1, 10))
        is_killed = self._generator.randrange(3) == 0
        timeout_seconds = self._generator.uniform(1, 3) if is_killed else 120
        start_time = time.monotonic()
        result = self._cluster.try_command(f"backup {self.target} --json", "", timeout_seconds)
        if result.returncode == 0:
            self.start_times[json.loads(result.stdout)["number"]] = start_time


class FollowedBackups:
    """Kills and restarts `backup --follow` to an S3 server, which is paused and killed too."""

    def __init__(self, cluster: CaseCluster, generator: random.Random, recorder: Recorder) -> None:
        self._cluster = cluster
        self._generator = generator
        self._recorder = recorder
        directory = cluster.directory / "nodes" / "s3"
        directory.parent.mkdir(exist_ok=True)
        self._server = S3Server(os.environ["SEAWEEDFS_PATH"], directory, select_base_port())
        cluster.before_kill.enter_context(self._server).create_bucket()
        self.target = f"s3://{BUCKET}/promises"
        self.start_times: dict[int, float] = {}  # By the number of the backup.

    def add_backups(self) -> None:
        with (self._cluster.directory / "backup.log").open("a") as log:
            command_line = f"backup {self.target} --follow --json --interval 1s"
            process = self._cluster.start_command(command_line, stderr=log)
        # Only a command that has begun to follow promises to wait through an outage.
        if not (first_line := process.stdout.readline()):
            return
        self._record_reports([first_line])
        reader = start_thread(self._record_reports, process.stdout)
        time.sleep(self._generator.uniform(1, 10))
        if self._generator.randrange(2):
            log_event("pause the S3 server")
            self._server.signal_server(signal.SIGSTOP)
            time.sleep(self._generator.uniform(1, 5))
            self._server.signal_server(signal.SIGCONT)
        else:
            log_event("kill the S3 server")
            self._server.kill_server()
            self._server.start_server()
        backup_count = len(self.start_times)
        has_continued = poll_until(lambda: len(self.start_times) > backup_count + 1, 100)
        time.sleep(self._generator.uniform(0, 10))
        description = f"--follow: {has_continued=} exit_status={process.poll()}"
        is_expected = has_continued and process.returncode is None
        self._recorder.record_check("backup-command", is_expected, description)
        process.kill()
        reader.join()

    def _record_reports(self, lines: Iterable[str]) -> None:
        for report in map(json.loads, lines):
            age_seconds = time.time() - report["complete_until_ms"] / 1000
            self.start_times[report["number"]] = time.monotonic() - age_seconds


class CopyScanner:
    """Records the content of a cluster that has a mirror's or a backup's copy."""

    def __init__(self, cluster: CaseCluster, source: str, recorder: Recorder) -> None:
        self._bootstrap = cluster.get_bootstrap()
        self._source = source
        self._recorder = recorder

    def scan_records(self, bound_time: float) -> None:
        ends = wait_for_end_offsets(self._bootstrap, time.monotonic() + SCAN_TIMEOUT_SECONDS)
        logs = [CopyLog(self._source, each, bound_time, ends[each], [], []) for each in PARTITIONS]
        for message in read_to_end(self._bootstrap, TOPIC, PARTITIONS):
            logs[message.partition()].offsets.append(message.offset())
            logs[message.partition()].digests.append(compute_digest(message.value()))
        for log in logs:
            self._recorder.record_event(log)
        for partition in COMPACTED_PARTITIONS:
            scan = scan_compacted_partition(self._bootstrap, self._source, partition, bound_time)
            self._recorder.record_event(scan)

    def fetch_commits(self, bound_time: float) -> None:
        for group in [SUBSCRIBER_GROUP, *ACTIVE_GROUPS, *IDLE_GROUPS]:
            for entry in wait_until(f"{group=} answers", lambda: self._try_fetch(group), 60):
                offset = NO_OFFSET if entry.offset == OFFSET_INVALID else entry.offset
                fields = (entry.partition, bound_time, time.monotonic(), offset)
                self._recorder.record_event(CopyCommit(self._source, group, *fields))

    def _try_fetch(self, group: str) -> list[TopicPartition]:
        partition_count = PARTITION_COUNT if group == SUBSCRIBER_GROUP else 1
        request = [TopicPartition(TOPIC, partition) for partition in range(partition_count)]
        with (
            contextlib.closing(create_group_consumer(self._bootstrap, group)) as consumer,
            contextlib.suppress(KafkaException),
        ):
            entries = consumer.committed(request, timeout=5)
            return [] if any(entry.error for entry in entries) else entries
        return []

    def append_records(self) -> None:
        offsets = dict.fromkeys(PARTITIONS, NO_OFFSET)
        producer = Producer(create_settings(self._bootstrap, {"enable.idempotence": True}))
        for partition in PARTITIONS:
            producer.produce(
                TOPIC,
                b"first",
                partition=partition,
                on_delivery=lambda _, m: offsets.update({m.partition(): m.offset() or NO_OFFSET}),
            )
        producer.flush(SCAN_TIMEOUT_SECONDS)
        ends = wait_for_end_offsets(self._bootstrap, time.monotonic() + SCAN_TIMEOUT_SECONDS)
        for partition, offset in offsets.items():
            self._recorder.record_event(
                CopyAppend(self._source, partition, offset, ends[partition])
            )
