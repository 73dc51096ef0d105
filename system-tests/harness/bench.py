"""A `flotilla bench` process of a case, which runs until the case ends its last phase."""

import json
import os
import time

from harness.support import check_condition, wait_until

NO_READERS = "--tail-readers 0 --history-readers 0 --probe-rate 0"


class Bench:
    def __init__(self, cluster, name, flags, node_ids=None):
        self._cluster = cluster
        self._prefix = cluster.directory / name
        self._phase_path = self._prefix.with_suffix(".phases")
        self._phase_path.touch()
        self._log_path = self._prefix.with_suffix(".log")
        flags += f" --duration 10m --history {self._prefix}.history --phase-file {self._phase_path}"
        with self._log_path.open("w") as log:
            self.process = cluster.start_command(f"bench --json {flags}", node_ids, stderr=log)

    def wait_for_steady_phase(self):
        def is_steady():
            log = self._log_path.read_text()
            check_condition(self.process.poll() is None, f"bench has exited: {log[-1000:]}")
            return "steady" in log

        wait_until("bench has warmed up", is_steady, 120)
        return self

    def begin_phase(self, name):
        with self._phase_path.open("a") as phase_file:
            print(name, file=phase_file)
        time.sleep(0.2)

    def collect_phases(self):
        """Ends the load, and returns the report of each phase by name."""
        self.begin_phase("end")
        report = json.loads(self.process.communicate(timeout=120)[0])
        return {phase["name"]: phase for phase in report["phases"]}

    def is_history_valid(self, node_ids=None):
        command_line = f"verify {self._prefix}.history"
        result = self._cluster.try_command(command_line, timeout_seconds=180, node_ids=node_ids)
        return result.returncode == 0


def set_affinity(process, cpus):
    for thread_id in os.listdir(f"/proc/{process.pid}/task"):
        os.sched_setaffinity(int(thread_id), cpus)
