"""Runs `flotilla bench` and checks its history with `flotilla verify`."""

import json
import subprocess

from harness.support import LAUNCHER, check_condition, log_event

TOPIC = "bench"
VERIFY_TIMEOUT_SECONDS = 600


def add_workload_arguments(parser, partition_count):
    parser.add_argument("--rate", type=int, default=2000, help="appends per second")
    parser.add_argument("--partitions", type=int, default=partition_count)
    parser.add_argument("--clients", type=int, default=20)
    parser.add_argument("--client", choices=("light", "stock"), default="light")


class Workload:
    """A context manager around one bench process, which ends after max_seconds at the latest.

    options maps the names of bench flags to values that replace those of arguments.
    """

    def __init__(self, output_directory, bootstrap_addresses, arguments, max_seconds, options=None):
        self._history_path = output_directory / "bench.history"
        self._report_path = output_directory / "bench.json"
        self._verification_path = output_directory / "verify.json"
        flags = {
            "warmup": "0s",
            "duration": f"{max_seconds}s",
            "bootstrap": ",".join(bootstrap_addresses),
            "topic": TOPIC,
            "history": self._history_path,
        }
        for name in ("rate", "partitions", "clients", "client"):
            flags[name] = getattr(arguments, name)
        command = [LAUNCHER, "bench", "--json"]
        command += [f"--{name}={value}" for name, value in (flags | (options or {})).items()]
        with (
            self._report_path.open("w") as report,
            (output_directory / "bench.log").open("w") as log,
        ):
            self._process = subprocess.Popen(command, stdout=report, stderr=log)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._process.kill()
        self._process.wait()

    def has_started(self):
        """Returns whether the history has grown beyond its header."""
        self.check_running()
        return self._history_path.exists() and self._history_path.stat().st_size > 10_000

    def check_running(self):
        exit_status = self._process.poll()
        check_condition(exit_status is None, f"bench has ended early: exit_status={exit_status}")

    def stop_load(self):
        """Lets pending appends finish, and returns the report of bench."""
        self.check_running()
        self._process.terminate()
        return self.wait_for_report(120)

    def wait_for_report(self, timeout_seconds):
        exit_status = self._process.wait(timeout=timeout_seconds)
        check_condition(exit_status == 0, f"bench has failed: exit_status={exit_status}")
        return json.loads(self._report_path.read_text())

    def get_history_path(self):
        return self._history_path

    def verify_history(self, bootstrap_addresses, *flags):
        log_event("verifying the history")
        command = [LAUNCHER, "verify", "--json", f"--bootstrap={','.join(bootstrap_addresses)}"]
        with self._verification_path.open("w") as output:
            result = subprocess.run(
                [*command, *flags, self._history_path],
                stdout=output,
                timeout=VERIFY_TIMEOUT_SECONDS,
            )
        text = self._verification_path.read_text()
        check_condition(result.returncode == 0, f"verify has failed: {text}")
        return json.loads(text)


def summarize_load(report):
    names = ("append_count", "acknowledged_count", "refused_count", "unknown_count", "p50_ms")
    summary = {name: report["overall"][name] for name in names}
    return summary | {name: report[name] for name in ("longest_stall_ms", "reads", "errors")}
