"""Starts and stops the recorded clients. All use TLS, and the stock clients use SCRAM."""

import json
import logging
import multiprocessing
import os
import subprocess
import time
from functools import partial
from pathlib import Path

from group_clients import run_offset_clients, run_subscribers
from harness.case_cluster import CaseCluster
from harness.drivers import JAVA_OPTIONS, Driver
from history import PARTITION_COUNT, TOPIC, GroupEnd, Recorder, Seek
from release.promises import clients
from release.promises.clients import APPLICATION_USER, ClientContext
from stock_clients import (
    PARTITIONS,
    RECOMMENDED_SETTINGS,
    ProducerProfile,
    run_end_offset_client,
    run_history_consumer,
    run_producer,
    run_tail_consumer,
    wait_for_end_offsets,
)

PASSWORD = "password-of-the-scenario"
STOP_TIMEOUT_SECONDS = 90
SOURCE_DIRECTORY = Path(__file__).parent
# Small, because the copies of all history take most of the time of a run.
VALUE_SIZES = range(20, 200)
LZ4_SETTINGS = RECOMMENDED_SETTINGS | {"linger.ms": 20, "compression.type": "lz4"}
PRODUCERS = {
    "producer-default": partial(run_producer, ProducerProfile(300, {}, VALUE_SIZES)),
    "producer-lz4": partial(run_producer, ProducerProfile(500, LZ4_SETTINGS, VALUE_SIZES)),
    "producer-keyed": clients.run_keyed_producer,
    "unrouted": clients.run_unrouted_client,
}
OTHER_CLIENTS = {
    "tail-default": partial(run_tail_consumer, {}),
    "history-consumer": run_history_consumer,
    "end-offsets": run_end_offset_client,
    "subscribers": run_subscribers,
    "offsets": run_offset_clients,
    "keyed-scanner": clients.run_keyed_scanner,
    "revoked": clients.run_revoked_client,
}


def configure_credentials(cluster: CaseCluster) -> Path:
    """Sets those of the librdkafka and kafkajs clients, and returns the file for Java clients."""
    authority_path = cluster.tls_directory / "ca.crt"
    settings = {
        "security.protocol": "SASL_SSL",
        "ssl.ca.location": str(authority_path),
        "sasl.mechanism": "SCRAM-SHA-256",
        "sasl.username": APPLICATION_USER,
        "sasl.password": PASSWORD,
    }
    os.environ["AUDIT_CLIENT_SETTINGS"] = json.dumps(settings)
    path = cluster.directory / "client.properties"
    path.write_text(
        "security.protocol=SASL_SSL\nsasl.mechanism=SCRAM-SHA-512\n"
        f"ssl.truststore.type=PEM\nssl.truststore.location={authority_path}\n"
        "sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required"
        f' username="{APPLICATION_USER}" password="{PASSWORD}";\n'
    )
    return path


def run_client(context: ClientContext, directory: Path) -> None:
    log_path = directory / f"{context.name}.log"
    logging.basicConfig(filename=log_path, level=logging.INFO, format="%(created).3f %(message)s")
    with Recorder(directory, context.name) as recorder:
        (PRODUCERS | OTHER_CLIENTS)[context.name](context, recorder)


class Workload:
    def __init__(
        self, cluster: CaseCluster, node_ids: list[int], directory: Path, seed: int
    ) -> None:
        self._cluster = cluster
        self._directory = directory
        self.properties_path = configure_credentials(cluster)
        factory = multiprocessing.get_context("spawn")
        self.revocation_event = factory.Event()
        self._producer_stop_event, self._final_stop_event = factory.Event(), factory.Event()
        bootstrap = cluster.get_bootstrap()
        self._processes = {}
        for name in PRODUCERS | OTHER_CLIENTS:
            stop_event = self._producer_stop_event if name in PRODUCERS else self._final_stop_event
            events = (stop_event, self.revocation_event)
            context = ClientContext(name, seed, bootstrap, node_ids, cluster.tls_directory, *events)
            self._processes[name] = factory.Process(target=run_client, args=(context, directory))
            self._processes[name].start()
        java = [f"{os.environ['JAVA_HOME']}/bin/java", *JAVA_OPTIONS, "-Xmx256m"]
        java += [f"--class-path={os.environ['KAFKA_CLASS_PATH']}"]
        java_producer = [*java, SOURCE_DIRECTORY.parents[1] / "audit/RecordingProducer.java"]
        java_consumer = [*java, SOURCE_DIRECTORY / "RecordingMember.java"]
        kafkajs = ["node", SOURCE_DIRECTORY / "recording_kafkajs.js"]
        source, properties = (bootstrap, TOPIC), self.properties_path
        self._producers = [
            self._start_driver(
                "java", [*java_producer, *source, PARTITION_COUNT, seed], properties
            ),
            self._start_driver("kafkajs", [*kafkajs, "produce", *source], PARTITION_COUNT),
        ]
        self._consumers = {
            "java": self._start_driver("java-group", [*java_consumer, *source], properties),
            "kafkajs": self._start_driver("kafkajs-group", [*kafkajs, "consume", *source], 0),
        }

    def _start_driver(self, name: str, command: list, last_argument: object) -> Driver:
        with (self._directory / f"{name}.log").open("w") as log:
            output_path = self._directory / f"{name}.jsonl"
            return Driver(*command, output_path, last_argument, stdout=log, stderr=log)

    def stop_clients(self, recorder: Recorder) -> None:
        """Stops the producers, and then the consumers when they have reached the end offsets."""
        self._producer_stop_event.set()
        self._finish_clients(self._producers, "stop", list(PRODUCERS), recorder)
        deadline = time.monotonic() + STOP_TIMEOUT_SECONDS
        end_offsets = wait_for_end_offsets(self._cluster.get_bootstrap(), deadline)
        for group in self._consumers:
            for partition in PARTITIONS:
                recorder.record_event(Seek(f"{group}/0", partition, 0))
                recorder.record_event(GroupEnd(group, partition, end_offsets[partition]))
        self._final_stop_event.set()
        line = " ".join(str(end_offsets[partition]) for partition in PARTITIONS)
        self._finish_clients(list(self._consumers.values()), line, list(OTHER_CLIENTS), recorder)

    def _finish_clients(
        self, drivers: list[Driver], line: str, process_names: list[str], recorder: Recorder
    ) -> None:
        deadline = time.monotonic() + STOP_TIMEOUT_SECONDS
        for driver in drivers:
            try:
                driver.communicate(f"{line}\n", max(deadline - time.monotonic(), 1))
            except subprocess.TimeoutExpired:
                driver.kill()
            description = f"exit_status={driver.wait()} of the client that writes {driver.args[-2]}"
            recorder.record_check("recovery", driver.returncode == 0, description)
        for name in process_names:
            process = self._processes[name]
            process.join(max(deadline - time.monotonic(), 1))
            description = f"exit_status={process.exitcode} of client={name}"
            recorder.record_check("recovery", process.exitcode == 0, description)
            process.kill()
