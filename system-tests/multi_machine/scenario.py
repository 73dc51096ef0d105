"""Shared code of the latency scenarios. See docs/development/load-scenarios.md."""

import collections
import json
import math
import subprocess
import time
import urllib.request
from pathlib import Path

from harness.admin import FINAL_STATES, AdminClient, send_request
from harness.support import LAUNCHER, log_event, wait_until
from harness.workload import Workload, add_workload_arguments

KAFKA_PORT = 9092
ADMIN_PORT = 9640
MEGABYTE = 1_000_000
PRELOAD_RECORD_BYTES = 50_000
PRELOAD_SLICE_SECONDS = 40
MAX_PRELOAD_P50_MS = 3000
WARMUP_SECONDS = 20
MAX_LOAD_SECONDS = 3600
SAMPLE_INTERVAL_SECONDS = 0.5
RECEIVED_BYTES_SERIES = "flotilla_transfer_received_bytes_total"
PHASE_FIGURES = ("duration_seconds", "p50_ms", "p99_ms", "max_ms")


def add_scenario_arguments(parser, partition_count):
    parser.add_argument("--hosts", required=True, help="the list that start-server got")
    parser.add_argument("--directory", type=Path, required=True, help="for histories and reports")
    parser.add_argument("--preload-mb", type=int, default=0, help="data to append before the run")
    parser.add_argument("--preload-mb-per-second", type=int, default=20)
    parser.add_argument("--steady-seconds", type=int, default=30)
    add_workload_arguments(parser, partition_count)


def summarize_transfers(metrics, seconds):
    """Returns the copy rate, and the node-seconds under each of the pacer's limits."""
    return {
        "mb_per_second": round(metrics[RECEIVED_BYTES_SERIES] / MEGABYTE / seconds, 1),
        "limited_seconds": {
            series.split('"')[1]: round(value)
            for series, value in metrics.items()
            if series.startswith("flotilla_transfer_limited_seconds") and value >= 1
        },
    }


class Scenario:
    """Drives the servers that start-server runs on arguments.hosts. Node i is on hosts[i - 1]."""

    def __init__(self, arguments):
        arguments.directory.mkdir(parents=True)
        self._arguments = arguments
        self._hosts = arguments.hosts.split(",")
        self._phase_path = arguments.directory / "phases"
        self._phase_path.touch()
        self._history_paths = []
        self._groups = {}
        self._start_time = time.monotonic()
        self.admin = AdminClient(lambda: self._list_addresses(ADMIN_PORT))
        self.leader_changes = []
        self.promotions = []
        self.blocked_reasons = []

    def prepare_cluster(self, node_count, group_count):
        """Forms the cluster from its first node_count nodes, and appends the preload."""
        command = [LAUNCHER, "init", f"--admin={self._hosts[0]}:{ADMIN_PORT}"]
        wait_until(
            "the first server listens",
            lambda: send_request(f"{self._hosts[0]}:{ADMIN_PORT}", "GET", "/v1/status")[1],
            120,
        )
        command += [f"--groups={group_count}", f"--expected-nodes={node_count}"]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        self.admin.wait_until_healthy(120)
        if self._arguments.preload_mb > 0:
            self._append_preload()

    def wait_for_operator(self, file_name, instruction):
        path = self._arguments.directory / file_name
        log_event(f"{instruction}, then create {path}")
        wait_until(f"{path} exists", path.exists, MAX_LOAD_SECONDS)

    def wait_for_all_nodes(self):
        wait_until(
            "all hosts have joined",
            lambda: len(self.admin.get_status()["nodes"]) == len(self._hosts),
            120,
        )

    def start_load(self, name, options):
        """Returns a Workload without a history reader, whose bursts would fill a capped link."""
        directory = self._arguments.directory / name
        directory.mkdir()
        workload = Workload(
            directory,
            self._list_addresses(KAFKA_PORT),
            self._arguments,
            MAX_LOAD_SECONDS,
            {"history-readers": 0} | options,
        )
        self._history_paths.append(workload.get_history_path())
        return workload

    def start_measured_load(self):
        return self.start_load(
            "measured", {"warmup": f"{WARMUP_SECONDS}s", "phase-file": self._phase_path}
        )

    def measure_steady_state(self, workload):
        wait_until("the load has started", workload.has_started, 120)
        time.sleep(WARMUP_SECONDS)
        self.observe_cluster(self._arguments.steady_seconds)

    def begin_phase(self, name):
        log_event(f"phase {name}")
        with self._phase_path.open("a") as phases:
            phases.write(f"{name}\n")

    def submit_operation(self, spec):
        """Times in the report count from here."""
        self._start_time = time.monotonic()
        return self.admin.submit_operation(spec)

    def observe_cluster(self, seconds, operation_id=None):
        """Records changes for seconds, or until the operation ends. Returns its last state."""
        deadline = time.monotonic() + seconds
        while True:
            operation = operation_id and self.admin.get_operation(operation_id)
            self._record_changes(operation)
            if time.monotonic() >= deadline or (operation and operation["state"] in FINAL_STATES):
                return operation
            time.sleep(SAMPLE_INTERVAL_SECONDS)

    def read_transfer_metrics(self, first_node_id):
        """Returns the sums of the transfer series over the nodes from first_node_id on."""
        sums = collections.Counter()
        for address in self._list_addresses(ADMIN_PORT)[first_node_id - 1 :]:
            with urllib.request.urlopen(f"http://{address}/metrics", timeout=30) as response:
                for line in response.read().decode().splitlines():
                    if line.startswith("flotilla_transfer_"):
                        series, value = line.rsplit(" ", 1)
                        sums[series] += float(value)
        return sums

    def finish_run(self, workload, figures):
        """Stops the load and verifies all histories. figures.json is written before that."""
        report = workload.stop_load()
        figures |= {
            name: report[name]
            for name in ("steady_p99_ms", "worst_window_p99_ms", "longest_stall_ms")
        }
        figures["phases"] = {
            phase["name"]: {name: phase[name] for name in PHASE_FIGURES}
            for phase in report["phases"]
        }
        figures["leader_changes"] = self.leader_changes
        (self._arguments.directory / "figures.json").write_text(json.dumps(figures))
        other_paths = [path for path in self._history_paths if path != workload.get_history_path()]
        verification = workload.verify_history(self._list_addresses(KAFKA_PORT), *other_paths)
        return figures | {"verification": verification}

    def _list_addresses(self, port):
        return [f"{host}:{port}" for host in self._hosts]

    def _append_preload(self):
        """Appends in slices, and lowers the rate after one in which the cluster fell behind."""
        remaining_count = self._arguments.preload_mb * MEGABYTE // PRELOAD_RECORD_BYTES
        rate = self._arguments.preload_mb_per_second * MEGABYTE // PRELOAD_RECORD_BYTES
        while remaining_count > 0:
            seconds = min(PRELOAD_SLICE_SECONDS, math.ceil(remaining_count / rate))
            log_event(f"appending the preload: remaining_count={remaining_count} rate={rate}")
            options = {
                "warmup": "3s",
                "duration": f"{seconds}s",
                "request-timeout": "20s",
                "rate": rate,
                "record-size": PRELOAD_RECORD_BYTES,
                "clients": 4,
                "zipf": 0,
                "tail-readers": 0,
                "probe-rate": 0,
            }
            with self.start_load(f"preload-{len(self._history_paths)}", options) as workload:
                overall = workload.wait_for_report(seconds + 120)["overall"]
            remaining_count -= overall["acknowledged_count"]
            if float(overall["p50_ms"]) > MAX_PRELOAD_P50_MS:
                rate = math.ceil(rate * 2 / 3)

    def _record_changes(self, operation):
        seconds = round(time.monotonic() - self._start_time, 1)
        for group in self.admin.get_status()["groups"]:
            previous = self._groups.get(group["id"], group)
            if group["leader"] is None:
                continue
            self._groups[group["id"]] = group
            if group["term"] > previous["term"]:
                self.leader_changes.append(
                    {
                        "seconds": seconds,
                        "group": group["id"],
                        "from": previous["leader"],
                        "to": group["leader"],
                        "term_count": group["term"] - previous["term"],
                    }
                )
            for node_id in set(group["voters"]) - set(previous["voters"]):
                self.promotions.append({"seconds": seconds, "group": group["id"], "node": node_id})
        if operation and operation["blocked_reason"]:
            self.blocked_reasons.append(operation["blocked_reason"])
