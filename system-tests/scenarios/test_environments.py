"""Runs one node on unusual file systems and JVM options."""

import base64
import os
import shutil
import signal
import socket
import subprocess

import pytest

from harness.launcher import Launcher
from harness.network import run_command
from harness.promise import check_promise, mark_ci
from harness.support import LAUNCHER, check_condition, wait_until

TIMEOUT_SECONDS = 300
KAFKA_PORT, PEER_PORT, ADMIN_PORT = 26000, 26001, 26002
BOOTSTRAP = f"127.0.0.1:{KAFKA_PORT}"


class SingleNode:
    """Has the launcher's default JVM options, except for the heap."""

    def __init__(self, directory):
        self.disk = directory / "disk"
        self.disk.mkdir()
        self.log_path = directory / "node.log"
        variables = {
            "FLOTILLA_JAVA_OPTIONS": "-Xmx256m",
            "FLOTILLA_BOOTSTRAP": BOOTSTRAP,
            "FLOTILLA_ADMIN": f"127.0.0.1:{ADMIN_PORT}",
        }
        self.launcher = Launcher(LAUNCHER, environment=os.environ | variables)

    def add_java_option(self, option):
        self.launcher.environment["FLOTILLA_JAVA_OPTIONS"] += f" {option}"

    def run_command(self, command_line, input_text=""):
        return self.launcher.run_command(*command_line.split(), input_text=input_text)

    def try_start(self):
        """Returns False if the node exits before it listens."""

        def is_listening():
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", ADMIN_PORT)) == 0

        flags = {
            "node-id": 1,
            "data-directory": self.disk / "data",
            "state-directory": self.disk / "state",
            "kafka-port": KAFKA_PORT,
            "peer-port": PEER_PORT,
            "admin-port": ADMIN_PORT,
            "join": f"127.0.0.1:{PEER_PORT}",
        }
        self.process = self.launcher.start_server(flags, self.log_path)
        return self.wait_while_running("the node listens", is_listening)

    def wait_while_running(self, description, condition):
        """Returns whether the node still runs."""
        wait_until(
            description, lambda: condition() or self.process.poll() is not None, TIMEOUT_SECONDS
        )
        return self.process.returncode is None

    def start_process(self):
        check_condition(self.try_start(), f"The node has exited: log={self.log_path}")

    def kill_process(self):
        check_condition(self.process.poll() is None, f"The node has exited: log={self.log_path}")
        self.process.kill()
        self.process.wait()

    def fill_disk(self):
        with (self.disk / "filler").open("ab") as filler:
            subprocess.run(["cat", "/dev/zero"], stdout=filler)


@pytest.fixture(name="node")
def create_node(directory):
    signal.alarm(TIMEOUT_SECONDS)
    return SingleNode(directory)


def check_records(node, expected):
    actual = node.run_command("read events:0")
    check_promise(actual == expected, f"{len(expected)} appended bytes", f"{len(actual)} bytes")


def verify_appends_and_restart(node):
    """Every codec but gzip has a native library. Returns the appended lines."""
    node.start_process()
    node.run_command("init --groups 1 --expected-nodes 1 --replication-factor 1")
    node.run_command("topic create events --partitions 1")
    expected = ""
    for codec in ("none", "gzip", "snappy", "lz4", "zstd"):
        lines = "".join(f"{codec}-{index:0200}\n" for index in range(1, 1001))
        command = f"kcat -b {BOOTSTRAP} -P -t events -p 0 -z {codec} -X message.timeout.ms=30000"
        run_command(*command.split(), input_text=lines)
        expected += lines
    node.kill_process()
    node.start_process()
    check_records(node, expected)
    return expected


def verify_full_disk(node):
    """The running node has buffered records to write, and the restarted one its metadata."""
    expected = verify_appends_and_restart(node)
    text = base64.b64encode(os.urandom(100 << 20)).decode()
    lines = "".join(text[index : index + 10_000] + "\n" for index in range(0, len(text), 10_000))
    node.run_command("append events:0", lines)
    node.fill_disk()
    node.run_command("topic create created-on-full-disk --partitions 1")
    node.kill_process()
    node.fill_disk()
    node.start_process()
    check_records(node, expected + lines)
    node.run_command("topic alter events --retention-bytes 1 --yes")
    node.run_command("append events:0 --timeout 90s", "resumed\n")
    verify_exhausted_reserve(node)


def start_creation_without_space(node, topic):
    """Returns the command if its write waits, and None if the node has freed space for it."""
    node.process.send_signal(signal.SIGSTOP)
    (node.disk / "data/reserve").write_bytes(b"")
    node.fill_disk()
    node.process.send_signal(signal.SIGCONT)
    creation = node.launcher.start_command("topic", "create", topic, "--partitions=1")
    message = "a write waits for space"
    is_running = node.wait_while_running(
        message, lambda: message in node.log_path.read_text() or creation.poll() == 0
    )
    check_promise(is_running, "the node waits", f"exit_status={node.process.returncode}")
    return creation if message in node.log_path.read_text() else None


def verify_exhausted_reserve(node):
    """The node can still be deleting the files of expired records, which frees space."""
    topics = []
    for index in range(5):
        topics.append(f"created-without-reserve-{index}")
        if creation := start_creation_without_space(node, topics[-1]):
            break
    check_condition(creation, "No write has waited for space in 5 attempts")
    (node.disk / "filler").unlink()
    check_promise(creation.wait() == 0, "exit_status=0", f"exit_status={creation.returncode}")
    node.run_command(f"append {topics[-1]}:0", "resumed\n")
    # A creation that has succeeded at once must have been stored too.
    node.kill_process()
    node.start_process()
    for topic in topics:
        node.run_command(f"append {topic}:0", "restarted\n")


@mark_ci
def test_noexec_temporary_directory(node, directory):
    temporary_directory = directory / "temporary"
    temporary_directory.mkdir()
    run_command("mount", "-t", "tmpfs", "-o", "noexec", "tmpfs", temporary_directory)
    node.add_java_option(f"-Djava.io.tmpdir={temporary_directory}")
    verify_appends_and_restart(node)


@mark_ci
@pytest.mark.parametrize("collector", ["G1", "Z"])
def test_other_collector(node, collector):
    node.add_java_option(f"-XX:+Use{collector}GC")
    verify_appends_and_restart(node)


@mark_ci
def test_missing_direct_io(node):
    run_command("mount", "-t", "ramfs", "ramfs", node.disk)
    has_started = node.try_start()
    check_promise(not has_started, "has_started=False", f"{has_started=}")
    message, log = "does not support direct I/O", node.log_path.read_text()
    check_promise(message in log, message, log)


@mark_ci
def test_full_disk(node):
    """A tmpfs supports direct I/O since Linux 6.6."""
    run_command("mount", "-t", "tmpfs", "-o", "size=500M", "tmpfs", node.disk)
    verify_full_disk(node)


@pytest.mark.skipif(not shutil.which("mkfs.xfs"), reason="needs mkfs.xfs, and Linux 6.12")
def test_large_blocks(node, directory):
    image = directory / "image"
    run_command("truncate", "--size=600M", image)
    run_command("mkfs.xfs", "-q", "-b", "size=16384", image)
    run_command("mount", "-o", "loop", image, node.disk)
    verify_full_disk(node)
