"""Deletes and recreates one topic continuously. Each creation begins an incarnation."""

import logging
import subprocess
import threading
from contextlib import suppress
from pathlib import Path
from typing import TextIO

from confluent_kafka import Producer, TopicPartition

from cluster import AdminRefusal, Cluster, wait_until
from group_clients import COMMIT_SETTINGS, OffsetClient
from history import RECREATED_TOPIC, Incarnation, IncarnationRead, Recorder
from operations import TERMINAL_STATES, Operator
from stock_clients import create_consumer, create_settings
from workload import create_java_command

GROUP = "recreation"
# The incarnations grow and shrink in turn, so a consumer's old position is in and out of range.
INITIAL_RECORD_COUNT = 1000
# In incarnations. A move waits for a running resize, so one in each would make recreations rare.
MOVE_INTERVAL = 4
CLIENT_SETTINGS = {**COMMIT_SETTINGS, "topic.metadata.refresh.interval.ms": 1000}


class TopicRecreator:
    def __init__(self, cluster: Cluster, operator: Operator, recorder: Recorder) -> None:
        self._cluster = cluster
        self._operator = operator
        self._recorder = recorder
        self._topic_id = None

    def recreate_continuously(self, directory: Path, stop_event: threading.Event) -> None:
        """One Java consumer runs through all incarnations, and prints its records to a file."""
        command = create_java_command(self._cluster, "RecordingConsumer.java", RECREATED_TOPIC)
        path = directory / "java-consumer.txt"
        with open(path, "w") as output, open(path.with_suffix(".log"), "w") as log:
            process = subprocess.Popen(command, stdout=output, stderr=log)
        try:
            with open(path) as java_output:
                for index in range(1, INITIAL_RECORD_COUNT):
                    self._run_incarnation(index, java_output)
                    if stop_event.is_set():
                        return
        finally:
            process.kill()
            process.wait()

    def _run_incarnation(self, index: int, java_output: TextIO) -> None:
        wait_until(lambda: self._try_recreation(index), f"the creation of incarnation {index}")
        record_count = INITIAL_RECORD_COUNT + (-index if index % 2 else index)
        values = [f"{index}-{offset}" for offset in range(record_count)]
        self._recorder.record_event(Incarnation(index, values, self._append_values(values)))
        self._consume_and_commit(index, values[-1])
        if index % MOVE_INTERVAL == 0:
            self._move_partition(index // MOVE_INTERVAL)
        text = ""

        def has_last_value() -> bool:
            nonlocal text
            text += java_output.read()
            return text.endswith(f" {values[-1]}\n")

        with suppress(TimeoutError):  # The checker reports the missing records.
            wait_until(has_last_value, "the Java consumer")
        rows = [line.split() for line in text.splitlines()]
        self._recorder.record_event(
            IncarnationRead("java", index, [int(row[0]) for row in rows], [row[1] for row in rows])
        )

    def _try_recreation(self, index: int) -> bool:
        """The IDs make retries safe. A retry is refused if an earlier attempt has taken effect."""
        if self._topic_id is not None:
            with suppress(AdminRefusal):
                deletion = {"name": RECREATED_TOPIC, "topic_id": self._topic_id}
                self._cluster.call_admin("/v1/topics/delete", deletion)
        with suppress(AdminRefusal):
            creation = {"names": [RECREATED_TOPIC], "partition_count": 1}
            self._cluster.call_admin("/v1/topics", {**creation, "request_id": f"{GROUP}-{index}"})
        previous_id = self._topic_id
        with suppress(AdminRefusal):
            self._topic_id = self._cluster.call_admin(f"/v1/topics/{RECREATED_TOPIC}")["topic_id"]
        return self._topic_id != previous_id

    def _append_values(self, values: list[str]) -> list[int | None]:
        """Returns the offsets of the acknowledged records."""
        offsets: list[int | None] = []

        def handle_delivery(error, message) -> None:
            if error is None:
                offsets.append(message.offset())

        settings = {**CLIENT_SETTINGS, "enable.idempotence": True}
        producer = Producer(create_settings(self._cluster.get_bootstrap_servers(), settings))
        for value in values:
            producer.produce(
                RECREATED_TOPIC, value.encode(), partition=0, on_delivery=handle_delivery
            )
        with suppress(TimeoutError):  # The checker reports the missing offsets.
            wait_until(lambda: producer.flush(1) == 0, "the acknowledgments")
        return offsets

    def _consume_and_commit(self, index: int, last_value: str) -> None:
        """Starts at the group's committed offset, which must be absent, and commits the middle."""
        settings = {**CLIENT_SETTINGS, "group.id": GROUP, "auto.offset.reset": "earliest"}
        consumer = create_consumer(self._cluster.get_bootstrap_servers(), settings)
        client = OffsetClient(consumer, self._recorder, GROUP, RECREATED_TOPIC, index)
        read = IncarnationRead("librdkafka", index, [], [])

        def has_last_value() -> bool:
            for message in consumer.consume(INITIAL_RECORD_COUNT, 0.05):
                if message.error() is None:
                    read.offsets.append(message.offset())
                    read.values.append(message.value().decode())
                else:
                    logging.warning("incarnation=%d: %s", index, message.error())
            return last_value in read.values

        try:
            wait_until(client.fetch_offsets, f"the offset of incarnation {index}")
            consumer.assign([TopicPartition(RECREATED_TOPIC, 0)])
            with suppress(TimeoutError):  # The checker reports the missing records.
                wait_until(has_last_value, "the librdkafka consumer")
            self._recorder.record_event(read)
            offsets = {0: len(read.values) // 2}
            wait_until(lambda: client.commit_offsets(offsets), f"a commit of incarnation {index}")
            wait_until(client.fetch_offsets, f"the offset of incarnation {index}")
        finally:
            consumer.close()

    def _move_partition(self, index: int) -> None:
        """Raises the leader epoch that the Java consumer knows."""
        groups = self._operator.get_status()["groups"]
        group_id = groups[index % len(groups)]["id"]
        with suppress(AdminRefusal):  # A resize is removing the destination, or it has no quorum.
            operation_id = self._operator.submit_move([f"{RECREATED_TOPIC}:0"], group_id)
            self._operator.wait_for_operation(operation_id, TERMINAL_STATES)
