"""Starts the servers under test. A target is a context manager that yields a Cluster."""

import base64
import os
import shutil
import socket
import subprocess
import time
import uuid
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from harness.launcher import Launcher
from harness.local_cluster import LocalCluster
from harness.support import TestFailure

ROOT = Path(__file__).resolve().parents[2]
LAUNCHER = ROOT / "bin/flotilla"
CACHE = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "flotilla-compare"
HOST = "127.0.0.1"
START_TIMEOUT_SECONDS = 90
KAFKA_VERSION = "4.4.0"
KAFKA_CONTROLLER_PORT_OFFSET = 500
# The collector flags of Kafka's own start script, with a larger heap.
KAFKA_JAVA_OPTIONS = (
    "-Xms4g -Xmx4g -XX:+UseG1GC -XX:MaxGCPauseMillis=20 -XX:InitiatingHeapOccupancyPercent=35"
    " -XX:+ExplicitGCInvokesConcurrent -XX:+PerfDisableSharedMem"
).split()


class ComparisonError(TestFailure):
    """A failure that is reported without a stack trace."""


@dataclass(frozen=True)
class Layout:
    data_directory: Path
    log_directory: Path
    node_count: int
    group_count: int
    base_port: int


@dataclass(frozen=True)
class Cluster:
    pids: list[int]
    stores_records: bool = True
    needs_priming: bool = False


def run_command(*command, **options):
    """Returns the standard output of command, which must succeed."""
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True, **options)
    if result.returncode != 0:
        output = (result.stdout + result.stderr)[-2000:]
        raise ComparisonError(f"{' '.join(result.args)} exited with {result.returncode}:\n{output}")
    return result.stdout


def run_with_jdk(script, *arguments):
    prelude = 'source "$0" && require_jdk && '
    return run_command("bash", "-c", prelude + script, ROOT / "bin/jdk.sh", *arguments)


@contextmanager
def start_process(command, log_file):
    with open(log_file, "a") as log:
        process = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log)
    try:
        yield process
    finally:
        process.kill()
        process.wait()


def wait_until_listening(process, port, log_directory):
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while process.poll() is None and time.monotonic() < deadline:
        with socket.socket() as probe:
            if probe.connect_ex((HOST, port)) == 0:
                return
        time.sleep(0.05)
    raise ComparisonError(f"no server listens on port {port}; see the logs in {log_directory}")


@contextmanager
def start_flotilla(launcher, layout):
    cluster = LocalCluster(Launcher(launcher), layout.data_directory)
    try:
        cluster.start_cluster(layout.node_count, layout.group_count, layout.base_port)
        yield Cluster(list(cluster.pids.values()))
    finally:
        # The data is discarded, so a graceful stop would only take time.
        cluster.kill_cluster()
        if (layout.data_directory / "logs").exists():
            shutil.copytree(layout.data_directory / "logs", layout.log_directory / "nodes")


@contextmanager
def start_floor(layout):
    # As many listeners as Flotilla has leaders, so that the clients have as many connections.
    count = min(layout.node_count, layout.group_count)
    command = [LAUNCHER, "floor-server", "--nodes", count, "--base-port", layout.base_port]
    with start_process(command, layout.log_directory / "floor.log") as process:
        wait_until_listening(process, layout.base_port + count - 1, layout.log_directory)
        yield Cluster([process.pid], stores_records=False)


def create_kafka_settings(layout, index, fsync):
    controller_port = layout.base_port + KAFKA_CONTROLLER_PORT_OFFSET
    listener = f"PLAINTEXT://{HOST}:{layout.base_port + index}"
    is_controller = index < 3
    settings = {
        "node.id": index + 1,
        "process.roles": "broker,controller" if is_controller else "broker",
        "controller.quorum.voters": ",".join(
            f"{voter + 1}@{HOST}:{controller_port + voter}" for voter in range(3)
        ),
        "controller.listener.names": "CONTROLLER",
        "listeners": listener
        + (f",CONTROLLER://{HOST}:{controller_port + index}" if is_controller else ""),
        "advertised.listeners": listener,
        "log.dirs": layout.data_directory / str(index + 1),
        "default.replication.factor": 3,
        "min.insync.replicas": 2,
        # Without these two, Kafka is far slower with thousands of partitions.
        "num.replica.fetchers": 8,
        "log.index.size.max.bytes": 65536,
        "socket.listen.backlog.size": 4096,
        "socket.send.buffer.bytes": -1,
        "socket.receive.buffer.bytes": -1,
        "replica.socket.receive.buffer.bytes": -1,
    }
    if fsync:
        settings["log.flush.interval.messages"] = 1
    return "".join(f"{key}={value}\n" for key, value in settings.items())


@contextmanager
def start_kafka(java_command, fsync, layout):
    cluster_id = base64.urlsafe_b64encode(uuid.uuid4().bytes).decode().rstrip("=")
    files = [layout.log_directory / f"kafka-{i + 1}.properties" for i in range(layout.node_count)]
    with ExitStack() as stack:

        def start_for_each_node(create_arguments):
            return [
                stack.enter_context(
                    start_process(java_command + create_arguments(file), file.with_suffix(".log"))
                )
                for file in files
            ]

        for index, file in enumerate(files):
            file.write_text(create_kafka_settings(layout, index, fsync))
        format_arguments = ["-XX:TieredStopAtLevel=1", "kafka.tools.StorageTool", "format"]
        format_arguments.append(f"--cluster-id={cluster_id}")
        for process in start_for_each_node(lambda file: [*format_arguments, "--config", file]):
            process.wait()
        brokers = start_for_each_node(lambda file: [*KAFKA_JAVA_OPTIONS, "kafka.Kafka", file])
        for index, process in enumerate(brokers):
            wait_until_listening(process, layout.base_port + index, layout.log_directory)
        # Kafka syncs files at the first append to each replica, which would outlast the warm-up.
        yield Cluster([process.pid for process in brokers], needs_priming=True)


def install_kafka():
    """Returns the command that starts a JVM with Kafka's server on its class path."""
    directory = CACHE / f"kafka-{KAFKA_VERSION}"
    if not (directory / "complete").exists():
        directory.mkdir(parents=True, exist_ok=True)
        run_with_jdk(
            'run_maven --quiet --file "$1" dependency:copy-dependencies "${@:2}"',
            Path(__file__).with_name("kafka-pom.xml"),
            f"-Dkafka.version={KAFKA_VERSION}",
            f"-DoutputDirectory={directory}",
        )
        (directory / "complete").touch()
    return [run_with_jdk('printf %s "$JAVA_HOME/bin/java"'), "-cp", f"{directory}/*"]


def extract_revision(revision):
    """Returns the launcher of a copy of revision."""
    commit = run_command("git", "-C", ROOT, "rev-parse", f"{revision}^{{commit}}").strip()
    directory = CACHE / commit
    if not (directory / "complete").exists():
        directory.mkdir(parents=True, exist_ok=True)
        script = 'git -C "$0" archive "$1" | tar -x -C "$2"'
        run_command("bash", "-o", "pipefail", "-c", script, ROOT, commit, directory)
        (directory / "complete").touch()
    return directory / "bin/flotilla"


def prepare_target(specification):
    """Downloads or builds a target. Returns its name, and its function of a Layout."""
    name, _, source = specification.partition("=")
    if source:
        launcher = Path(source).resolve() if Path(source).is_file() else extract_revision(source)
    elif name == "flotilla":
        launcher = LAUNCHER
    elif name == "baseline":
        launcher = extract_revision("baseline")
    elif name == "floor":
        return name, start_floor
    elif name in ("kafka", "kafka-fsync"):
        return name, partial(start_kafka, install_kafka(), name == "kafka-fsync")
    else:
        raise ComparisonError(
            f"--targets has '{name}'; expected flotilla, baseline, floor, kafka, kafka-fsync,"
            " NAME=LAUNCHER or NAME=REVISION"
        )
    run_command(launcher, "--version")
    return name, partial(start_flotilla, launcher)
