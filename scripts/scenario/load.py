"""Runs `flotilla bench` as cohorts of clients with separate reports, and verifies them."""

import math
import os
import resource
import subprocess
import time

from harness.support import check_condition, log_event, wait_until

from scenario.runner import run_flotilla

TOPIC = "bench"
SPARE_DESCRIPTOR_COUNT = 1000
# One process stands for thousands of clients. With C2, their first failover would deoptimize the
# code of all of them at once, and that stall would count as the server's (journal/experiments/jvm-warm-up.md).
JAVA_OPTIONS = "-XX:TieredStopAtLevel=1 -Xms2g -XX:SoftMaxHeapSize=2g"
# Leaves the event loops of the clients room for the retries and connections after a failover.
APPENDS_PER_THREAD_SECOND = 5000
# With TLS those loops saturate (journal/experiments/delays-of-the-load-generator.md).
SECURE_APPENDS_PER_THREAD_SECOND = 2000
NO_READERS = {"tail-readers": 0, "history-readers": 0, "probe-rate": 10}


class Cohort:
    """Clients with equal flags, in as many processes as the open-file limit requires."""

    def __init__(self, cluster, name, flags):
        arguments = self._arguments = cluster.arguments
        flags = {
            "topic": TOPIC,
            "rate": arguments.rate,
            "partitions": arguments.partitions,
            "clients": 500,
            "warmup": f"{arguments.warmup_seconds}s",
            "duration": "1h",
            "bootstrap": cluster.bootstrap_addresses,
            "phase-file": arguments.directory / "phases",
        } | flags
        # A client also keeps its connections to former leaders.
        leader_count = 2 * len(cluster.admin.get_status()["groups"])
        descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1] - SPARE_DESCRIPTOR_COUNT
        count = math.ceil(flags["clients"] * leader_count / descriptor_limit)
        thread_rate = SECURE_APPENDS_PER_THREAD_SECOND if arguments.secure else APPENDS_PER_THREAD_SECOND
        flags.setdefault("threads", math.ceil(flags["rate"] / count / thread_rate))
        self._paths = [arguments.directory / f"{name}-{index}" for index in range(count)]
        self.processes = []
        user_options = os.environ.get("FLOTILLA_JAVA_OPTIONS", "")
        environment = os.environ | {"FLOTILLA_JAVA_OPTIONS": f"{JAVA_OPTIONS} {user_options}"}
        for index, path in enumerate(self._paths):
            command = [arguments.launcher, "bench", f"--history={path}.history"]
            command += [
                f"--{flag}" if value is True else f"--{flag}={value}"
                for flag, value in flags.items()
            ]
            command += [f"--process-index={index}", f"--process-count={count}"]
            command += [f"--measurements={path}.json"]
            with open(f"{path}.log", "w") as log:
                # Linux divides the CPU by session, and each local node has its own.
                self.processes.append(
                    subprocess.Popen(
                        command, env=environment, stdout=log, stderr=log, start_new_session=True
                    )
                )

    def list_files(self, suffix):
        return [path.with_suffix(suffix) for path in self._paths]

    def is_steady(self):
        logs = [path.read_text() for path in self.list_files(".log")]
        for process, log in zip(self.processes, logs):
            check_condition(process.poll() is None, f"bench has ended early: {log}")
        return all("steady" in log for log in logs)

    def send_signal(self, signal_number):
        for process in self.processes:
            process.send_signal(signal_number)

    def collect_report(self):
        """Waits for the end, and returns the merged report."""
        for process, path in zip(self.processes, self.list_files(".log")):
            check_condition(process.wait(120) == 0, f"bench has failed: {path.read_text()}")
        return run_flotilla(self._arguments, "bench", "--merge", *self.list_files(".json"))

    def collect_phases(self):
        """Waits for the end, and returns the summaries of the merged report by phase name."""
        return {phase["name"]: phase for phase in self.collect_report()["phases"]}


class Load:
    """A context manager around cohorts that share their phases."""

    def __init__(self, cluster):
        self._cluster = cluster
        self._cohorts = {}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for cohort in self._cohorts.values():
            for process in cohort.processes:
                process.kill()
                process.wait()

    def start_cohort(self, name, flags):
        self._cohorts[name] = Cohort(self._cluster, name, flags)
        return self._cohorts[name]

    def measure_steady_state(self, duration_seconds):
        wait_until(
            "the warm-up of the load has ended",
            lambda: all([cohort.is_steady() for cohort in self._cohorts.values()]),
            self._cluster.arguments.warmup_seconds + 120,
        )
        time.sleep(duration_seconds)

    def begin_phase(self, name):
        """Returns when the appends that an action could delay belong to the phase."""
        log_event(f"phase {name}")
        with open(self._cluster.arguments.directory / "phases", "a") as phase_file:
            print(name, file=phase_file)
        time.sleep(0.2)

    def collect_phases(self):
        """Ends the load, and returns the summaries by cohort name and phase name."""
        self.begin_phase("end")
        return {name: cohort.collect_phases() for name, cohort in self._cohorts.items()}

    def verify_histories(self):
        """Fails on a violation, which includes an append that was not acknowledged."""
        paths = [
            path for cohort in self._cohorts.values() for path in cohort.list_files(".history")
        ]
        command = [self._cluster.arguments.launcher, "verify", "--max-latency=30s", *paths]
        exit_status = subprocess.call(
            [*command, f"--bootstrap={self._cluster.bootstrap_addresses}"]
        )
        check_condition(exit_status == 0, f"verify has failed: exit_status={exit_status}")


def describe_partitions(cluster, topic=TOPIC):
    return cluster.admin.execute_request("GET", f"/v1/topics/{topic}")["partitions"]


def submit_move(cluster, topic, indexes, group_id):
    partitions = [f"{topic}:{index}" for index in indexes]
    return cluster.admin.submit_operation(
        {"type": "move", "partitions": partitions, "to_group": group_id}
    )


def wait_for_success(cluster, operation_id):
    operation = cluster.admin.wait_for_operation(operation_id, 600)
    check_condition(operation["state"] == "succeeded", f"Expected success: {operation}")
    return operation
