"""Starts and stops the client processes."""

import logging
import multiprocessing
import os
import signal
import subprocess
import time
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

from group_clients import run_offset_clients, run_subscribers
from group_protocol import run_stale_generation_client, run_unrouted_offset_client
from history import PARTITION_COUNT, TOPIC, Recorder
from retention_client import run_retention_client
from stock_clients import (
    RECOMMENDED_SETTINGS,
    ProducerProfile,
    run_end_offset_client,
    run_history_consumer,
    run_producer,
    run_tail_consumer,
)
from unrouted_client import run_unrouted_client

STOP_TIMEOUT_SECONDS = 60
MAX_NODE_COUNT = 200

# Fills a 64 MiB segment of partition 0 in about 100 s, so that closed segments are copied too.
LARGE_VALUE_PROFILE = ProducerProfile(
    10, RECOMMENDED_SETTINGS, range(20_000, 100_000), [1.0] + [0.0] * (PARTITION_COUNT - 1)
)
CLIENTS = {
    "producer-recommended": partial(
        run_producer, ProducerProfile(700, {**RECOMMENDED_SETTINGS, "linger.ms": 0})
    ),
    "producer-lz4": partial(
        run_producer,
        ProducerProfile(700, {**RECOMMENDED_SETTINGS, "linger.ms": 20, "compression.type": "lz4"}),
    ),
    "producer-default": partial(run_producer, ProducerProfile(500, {})),
    "producer-large": partial(run_producer, LARGE_VALUE_PROFILE),
    "tail-recommended": partial(
        run_tail_consumer, {**RECOMMENDED_SETTINGS, "fetch.wait.max.ms": 100}
    ),
    "tail-default": partial(run_tail_consumer, {}),
    "history-consumer": run_history_consumer,
    "end-offsets": run_end_offset_client,
    "unrouted": run_unrouted_client,
    "subscribers": run_subscribers,
    "offsets": run_offset_clients,
    "unrouted-offsets": run_unrouted_offset_client,
    "stale-generations": run_stale_generation_client,
    "retention": run_retention_client,
}


class ClientContext(NamedTuple):
    name: str
    seed: int
    bootstrap_servers: str
    kafka_ports: Any  # Shared array of the cluster's current ports; 0 marks an unused element.
    stop_event: Any

    def list_ports(self):
        return [port for port in self.kafka_ports if port]

    def get_current_servers(self):
        return ",".join(f"127.0.0.1:{port}" for port in self.list_ports())


def run_client(context, directory):
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    log_format = "%(asctime)s %(message)s"
    logging.basicConfig(
        filename=directory / f"{context.name}.log", level=logging.INFO, format=log_format
    )
    with Recorder(directory, context.name) as recorder:
        CLIENTS[context.name](context, recorder)


class Workload:
    def __init__(self, cluster, directory, seed):
        process_factory = multiprocessing.get_context("spawn")
        self._stop_event = process_factory.Event()
        self._kafka_ports = process_factory.Array("i", MAX_NODE_COUNT, lock=False)
        self.update_ports(cluster)
        self._processes = []
        for name in CLIENTS:
            context = ClientContext(
                name, seed, cluster.get_bootstrap_servers(), self._kafka_ports, self._stop_event
            )
            process = process_factory.Process(
                target=run_client, args=(context, directory), name=name, daemon=True
            )
            process.start()
            self._processes.append(process)
        self._java_producer = start_java_producer(cluster, directory, seed)

    def update_ports(self, cluster):
        ports = cluster.list_kafka_ports()
        self._kafka_ports[:] = ports + [0] * (MAX_NODE_COUNT - len(ports))

    def stop_clients(self):
        """Lets the clients finish their requests. Returns the names of those that failed."""
        self._stop_event.set()
        deadline = time.monotonic() + STOP_TIMEOUT_SECONDS
        self._java_producer.communicate(b"\n", timeout=STOP_TIMEOUT_SECONDS)
        for process in self._processes:
            process.join(max(deadline - time.monotonic(), 0))
        failed_names = [process.name for process in self._processes if process.exitcode != 0]
        return failed_names + (["java-default"] if self._java_producer.returncode else [])

    def kill_clients(self):
        for process in [*self._processes, self._java_producer]:
            process.kill()


def create_java_command(cluster, source_name, *arguments):
    libraries = cluster.build_directory / "lib"
    jars = [
        jar for pattern in ("*kafka-clients*", "*slf4j-api*") for jar in libraries.glob(pattern)
    ]
    return [
        Path(os.environ["JAVA_HOME"]) / "bin/java",
        *("-Xmx256m", "-XX:+UseSerialGC", "-cp", ":".join(map(str, jars))),
        Path(__file__).with_name(source_name),
        *(cluster.get_bootstrap_servers(), *map(str, arguments)),
    ]


def start_java_producer(cluster, directory, seed):
    arguments = (TOPIC, PARTITION_COUNT, seed, directory / "java-default.jsonl")
    command = create_java_command(cluster, "RecordingProducer.java", *arguments)
    with open(directory / "java-default.log", "w") as log:
        return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log, stderr=log)
