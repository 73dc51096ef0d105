"""One producer and a group of two consumers of one client library, and the checks of their output.

A driver takes the arguments `produce|consume BOOTSTRAP_SERVERS TOPIC`, and uses the topic as its
group ID. A producer sends each `KEY:VALUE` line of its input, prints `delivered to partition P
(offset O)` for acknowledgments, and exits with 0 only if every record was acknowledged. A consumer
prints `consumed PARTITION OFFSET KEY` until it is killed.
"""

import json
import os
import re
import signal
import subprocess
import threading
import time
from collections import namedtuple

from compatibility.support import (
    SUITE_DIRECTORY,
    TIMEOUT_SECONDS,
    get_java_command,
    run_command,
)
from harness.drivers import build_go_program
from harness.support import check_condition

DELIVERED = re.compile(r"delivered to partition (\d+) \(offset (\d+)\)")
CONSUMED = re.compile(r"^consumed (\d+) (\d+) (\d+)$", re.MULTILINE)
KCAT_FORMAT = ["-f", r"consumed %p %o %k\n"]
# Debian's interpreter, which sees Debian's packages.
PYTHON_DRIVER = ["/usr/bin/python3", SUITE_DIRECTORY / "drivers" / "python_driver.py"]
KAFKAJS_DRIVER = ["node", SUITE_DIRECTORY / "drivers" / "kafkajs_driver.js"]
SARAMA_SOURCE = SUITE_DIRECTORY / "drivers" / "sarama_driver.go"
# What docs/clients.md recommends.
KAFKAJS_SETTINGS = {
    "maxWaitTimeInMs": 500,
    "sessionTimeout": 6000,
    "heartbeatInterval": 1000,
    "retry": {"retries": 1},
}
# Without -E, kcat exits when it has no open connection. -m is its metadata timeout.
KCAT = ["kcat", "-E", "-m", str(TIMEOUT_SECONDS)]
# kcat reads its input in blocks of this size, so a shorter line would wait for later ones.
LINE_BYTES = 1024

Client = namedtuple("Client", "name idempotent producer_command consumer_command")


def build_java_drivers(directory):
    """Returns the commands by major version of the Java client."""
    class_paths = {version: os.environ[f"JAVA_{version}_CLASS_PATH"] for version in (3, 4)}
    compiler = [f"{os.environ['JAVA_HOME']}/bin/javac", "--class-path", class_paths[3]]
    run_command([*compiler, "-d", directory, SUITE_DIRECTORY / "drivers" / "JavaDriver.java"])
    return {
        version: get_java_command(f"{directory}:{class_path}", "JavaDriver")
        for version, class_path in class_paths.items()
    }


def list_clients(cluster):
    bootstrap_servers = cluster.bootstrap_servers
    java_drivers = build_java_drivers(cluster.directory / "classes")

    def create_client(name, idempotent, driver, *options):
        arguments = [bootstrap_servers, name, *options]
        commands = ([*driver, mode, *arguments] for mode in ("produce", "consume"))
        return Client(name, idempotent, *commands)

    kcat = [*KCAT, "-b", bootstrap_servers]
    return [
        create_client("java-4", True, java_drivers[4]),
        create_client("java-3", True, java_drivers[3]),
        Client(
            "librdkafka",
            True,
            [*kcat, "-P", "-t", "librdkafka", "-K:", "-vv", "-X", "enable.idempotence=true"],
            [*kcat, "-u", *KCAT_FORMAT, "-X", "auto.offset.reset=earliest"]
            + ["-G", "librdkafka", "librdkafka"],
        ),
        create_client("kafka-python", False, PYTHON_DRIVER),
        create_client("kafkajs", False, KAFKAJS_DRIVER),
        create_client("kafkajs-tuned", False, KAFKAJS_DRIVER, json.dumps(KAFKAJS_SETTINGS)),
        create_client("sarama", False, [build_go_program(cluster, SARAMA_SOURCE)]),
    ]


def read_stored_keys(bootstrap_servers, topic):
    """Returns the key of each record, by partition and offset."""
    output = run_command([*KCAT, "-C", "-e", "-b", bootstrap_servers, *KCAT_FORMAT, "-t", topic])
    records = (map(int, fields) for fields in CONSUMED.findall(output))
    return {(partition, offset): key for partition, offset, key in records}


class DriverProcess:
    """Collects the numbers of the output lines that match pattern, with their arrival times."""

    def __init__(self, command, pattern, log_path):
        self.log_path = log_path
        self.events = []
        self.process = subprocess.Popen(
            command,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        self._reader = threading.Thread(target=self._read_output, args=[pattern], daemon=True)
        self._reader.start()

    def _read_output(self, pattern):
        with open(self.log_path, "w", buffering=1) as log:
            for line in self.process.stdout:
                log.write(f"{time.time():.3f} {line}")
                if match := pattern.search(line):
                    self.events.append((time.monotonic(), *map(int, match.groups())))

    def kill_process(self):
        self.process.kill()
        self.process.wait()
        self._reader.join()

    def check_running(self):
        exit_status = self.process.poll()
        check_condition(
            exit_status is None, f"A client exited: exit_status={exit_status} log={self.log_path}"
        )


class ClientRun:
    def __init__(self, client, cluster):
        self.client = client
        self._cluster = cluster
        self._send_times = []  # By key.
        self._stored_keys = {}  # By partition and offset.
        self._producer = self._start_driver(client.producer_command, DELIVERED, "producer")
        self._consumers = [
            self._start_driver(client.consumer_command, CONSUMED, f"consumer-{index}")
            for index in range(2)
        ]

    def _start_driver(self, command, pattern, role):
        log_path = self._cluster.directory / f"{self.client.name}-{role}.log"
        return DriverProcess(command, pattern, log_path)

    def send_record(self):
        self._producer.check_running()
        line = f"{len(self._send_times)}:".ljust(LINE_BYTES - 1, "x")
        self._send_times.append(time.monotonic())
        print(line, file=self._producer.process.stdin, flush=True)

    def announce_kill(self):
        """Makes kafkajs send one partition per call, as docs/clients.md recommends for failures."""
        if self.client.name.startswith("kafkajs"):
            self._producer.process.send_signal(signal.SIGUSR2)

    def are_all_consumers_active(self):
        return all(consumer.events for consumer in self._consumers)

    def has_consumed_until(self, send_time):
        """Returns whether every record that was sent before send_time has reached a consumer."""
        for consumer in self._consumers:
            consumer.check_running()
        consumed_keys = {key for *_, key in self._list_consumed()}
        return all(
            key in consumed_keys for key, sent in enumerate(self._send_times) if sent < send_time
        )

    def finish_producer(self):
        self._producer.process.stdin.close()
        exit_status = self._producer.process.wait(TIMEOUT_SECONDS)
        check_condition(
            exit_status == 0,
            f"A producer failed: exit_status={exit_status} log={self._producer.log_path}",
        )

    def verify_stored_log(self):
        self._stored_keys = read_stored_keys(self._cluster.bootstrap_servers, self.client.name)
        lost_keys = set(range(len(self._send_times))) - set(self._stored_keys.values())
        self._check_condition(not lost_keys, f"Acknowledged records are lost: keys={lost_keys}")
        if self.client.idempotent:
            duplicate_count = len(self._stored_keys) - len(self._send_times)
            self._check_condition(duplicate_count == 0, f"Duplicates: count={duplicate_count}")
            for (partition, offset), key in self._stored_keys.items():
                self._check_condition(
                    offset == 0 or self._stored_keys[partition, offset - 1] < key,
                    f"Reordered record: partition={partition} offset={offset} key={key}",
                )

    def has_committed_whole_log(self):
        bootstrap_servers = self._cluster.get_live_address()
        command = [*PYTHON_DRIVER, "committed", bootstrap_servers, self.client.name]
        return int(run_command(command)) == len(self._stored_keys)

    def has_consumed_whole_log(self):
        return {event[1:] for event in self._list_consumed()} == {
            (*position, key) for position, key in self._stored_keys.items()
        }

    def create_report(self, windows):
        """windows has the start and the end time of each disruption, by name."""
        acknowledged = [(event[0], self._stored_keys[event[1:]]) for event in self._producer.events]
        consumed = [(event[0], event[3]) for event in self._list_consumed()]
        report = {
            "record_count": len(self._send_times),
            "duplicate_count": len(self._stored_keys) - len(self._send_times),
            "redelivery_count": len(consumed) - len(self._stored_keys),
        }
        for name, window in windows.items():
            report[f"{name}_producer_stall_ms"] = self._compute_stall_ms(acknowledged, *window)
            report[f"{name}_end_to_end_stall_ms"] = self._compute_stall_ms(consumed, *window)
        return report

    def kill_processes(self):
        for driver in [self._producer, *self._consumers]:
            driver.kill_process()

    def _list_consumed(self):
        return [event for consumer in self._consumers for event in list(consumer.events)]

    def _compute_stall_ms(self, arrivals, start_time, end_time):
        """Returns the longest time from sending to first arrival among the window's records."""
        first_times = {key: arrival_time for arrival_time, key in sorted(arrivals, reverse=True)}
        latencies = [
            arrival_time - self._send_times[key]
            for key, arrival_time in first_times.items()
            if start_time <= self._send_times[key] < end_time
        ]
        return round(1000 * max(latencies)) if latencies else None

    def _check_condition(self, condition, message):
        check_condition(condition, f"{message} client={self.client.name}")
