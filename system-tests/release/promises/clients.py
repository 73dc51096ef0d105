"""Recorded clients that the audit lacks. Each run_* function is the body of one process."""

import contextlib
import random
import ssl
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import Any, NamedTuple

from confluent_kafka import KafkaError, Message, Producer, TopicPartition

from harness import network
from harness.node import PORTS
from harness.wire import KafkaConnection
from history import PARTITION_COUNT, Recorder, compute_digest
from release.promises.events import (
    COMPACTED_PARTITIONS,
    COMPACTED_TOPIC,
    PRIMARY,
    RESTRICTED_TOPIC,
    Access,
    KeyedAppend,
    KeyedScan,
)
from stock_clients import (
    DRAIN_TIMEOUT_SECONDS,
    RECOMMENDED_SETTINGS,
    SCAN_TIMEOUT_SECONDS,
    create_consumer,
    create_settings,
)
from unrouted_client import (
    PARTITIONS_PER_REQUEST,
    TIMEOUT_SECONDS,
    send_fetch,
    send_list_offsets,
    send_produce,
)

APPLICATION_USER, REVOKED_USER = "payments", "revoked"
KEYED_APPEND_INTERVAL_SECONDS = 0.004
REQUEST_INTERVAL_SECONDS = 0.2


class ClientContext(NamedTuple):
    name: str
    seed: int
    bootstrap_servers: str
    node_ids: list[int]  # Includes the nodes that start later.
    tls_directory: Path
    stop_event: Any
    revocation_event: Any

    def get_current_servers(self) -> str:
        return self.bootstrap_servers


def run_keyed_producer(context: ClientContext, recorder: Recorder) -> None:
    """The range of keys shifts, so that the last value or tombstone of an old key stays final."""
    generator = random.Random(f"{context.seed}/{context.name}")
    settings = {"enable.idempotence": True, "linger.ms": 50, "compression.type": "zstd"}
    producer = Producer(create_settings(context.bootstrap_servers, settings))

    def handle_delivery(error: KafkaError | None, message: Message) -> None:
        key, digest = describe_record(message)
        offset = None if error else message.offset()
        recorder.record_event(
            KeyedAppend(message.partition(), key, digest, time.monotonic(), offset)
        )

    record_count = 0
    while not context.stop_event.wait(KEYED_APPEND_INTERVAL_SECONDS):
        record_count += 1
        key = str(record_count // 200 + generator.randrange(40))
        value = None if generator.random() < 0.3 else generator.randbytes(200)
        partition = generator.choice(COMPACTED_PARTITIONS)
        producer.produce(COMPACTED_TOPIC, value, key, partition, on_delivery=handle_delivery)
        producer.poll(0)
    unanswered_count = producer.flush(DRAIN_TIMEOUT_SECONDS)
    recorder.record_check("keyed-offsets", not unanswered_count, f"{unanswered_count=}")


def describe_record(message: Message) -> tuple[str, int | None]:
    value = message.value()
    return message.key().decode(), None if value is None else compute_digest(value)


def read_to_end(bootstrap_servers: str, topic: str, partitions: Iterable[int]) -> Iterator[Message]:
    """Unlike a scan up to the end offset, this also ends if the log ends with a gap."""
    settings = RECOMMENDED_SETTINGS | {"enable.partition.eof": True, "fetch.wait.max.ms": 1}
    deadline, pending = time.monotonic() + SCAN_TIMEOUT_SECONDS, set(partitions)
    with contextlib.closing(create_consumer(bootstrap_servers, settings)) as consumer:
        consumer.assign([TopicPartition(topic, partition, 0) for partition in pending])
        while pending:
            if time.monotonic() > deadline:
                raise TimeoutError(f"No end of {topic=} partitions={pending}")
            for message in consumer.consume(2000, 0.05):
                if message.error() is None:
                    yield message
                elif message.error().code() == KafkaError._PARTITION_EOF:
                    pending.discard(message.partition())


def scan_compacted_partition(
    bootstrap_servers: str, source: str, partition: int, bound_time: float
) -> KeyedScan:
    start_time = time.monotonic()
    messages = read_to_end(bootstrap_servers, COMPACTED_TOPIC, [partition])
    records = [(message.offset(), *describe_record(message)) for message in messages]
    return KeyedScan(source, partition, bound_time, time.monotonic() - start_time, records)


def run_keyed_scanner(context: ClientContext, recorder: Recorder) -> None:
    generator = random.Random(f"{context.seed}/{context.name}")
    while not context.stop_event.wait(1):
        arguments = (PRIMARY, generator.choice(COMPACTED_PARTITIONS), time.monotonic())
        recorder.record_event(scan_compacted_partition(context.bootstrap_servers, *arguments))


def connect_to_node(tls_directory: Path, user: str, node_id: int) -> KafkaConnection:
    tls_context = ssl.create_default_context(cafile=tls_directory / "ca.crt")
    tls_context.load_cert_chain(tls_directory / f"{user}.crt", tls_directory / f"{user}.key")
    node = SimpleNamespace(host=network.get_host(node_id), ports=PORTS)
    return KafkaConnection(node, TIMEOUT_SECONDS, tls_context)


def repeat_requests(
    context: ClientContext, user: str, calls: Iterable[Callable[[int, KafkaConnection], None]]
) -> None:
    """Repeats each call on each node. Its connection stays open, also while the node is paused."""

    def repeat_call(node_id: int, call: Callable[[int, KafkaConnection], None]) -> None:
        while not context.stop_event.wait(REQUEST_INTERVAL_SECONDS):
            with (
                contextlib.suppress(OSError),
                connect_to_node(context.tls_directory, user, node_id) as connection,
            ):
                while not context.stop_event.wait(REQUEST_INTERVAL_SECONDS):
                    call(node_id, connection)

    tasks = [(node_id, call) for call in calls for node_id in context.node_ids]
    with ThreadPoolExecutor(len(tasks)) as executor:
        list(executor.map(repeat_call, *zip(*tasks)))


class AnswerObserver:
    """Passes events to `recorder`, and notes whether the node has answered."""

    def __init__(self, recorder: Recorder) -> None:
        self._recorder = recorder
        self.has_answer = False

    def record_event(self, event: tuple) -> None:
        self.has_answer |= getattr(event, "error", "") != "no response"
        self._recorder.record_event(event)

    def record_check(self, promise: str, has_passed: bool, description: str) -> None:
        self.has_answer = True
        self._recorder.record_check(promise, has_passed, description)


def run_unrouted_client(context: ClientContext, recorder: Recorder) -> None:
    """Sends the requests of the audit's client that ignores routing, with a certificate."""

    def call_node(send: Callable, node_id: int, connection: KafkaConnection) -> None:
        observer = AnswerObserver(recorder)
        partitions = random.sample(range(PARTITION_COUNT), PARTITIONS_PER_REQUEST)
        send(connection.socket, f"node-{node_id}", partitions, observer)
        if not observer.has_answer:
            raise ConnectionError(f"No response: {node_id=}")

    calls = [partial(call_node, send) for send in (send_produce, send_list_offsets, send_fetch)]
    repeat_requests(context, APPLICATION_USER, calls)


def try_append(connection: KafkaConnection, topic: str, partition: int = 0) -> bool:
    connection.send_batch(topic, partition, [b"probe"])
    return connection.read_produce_response(topic)[0] == 0


def try_fetch(connection: KafkaConnection, topic: str) -> bool:
    return connection.fetch_values(topic, 0, 0) is not None


def run_revoked_client(context: ClientContext, recorder: Recorder) -> None:
    """Loses its permission to write, on open connections. It never has that to read."""

    def call_node(node_id: int, connection: KafkaConnection) -> None:
        is_revoked, start_time = context.revocation_event.is_set(), time.monotonic()
        is_served = try_append(connection, RESTRICTED_TOPIC)
        if is_revoked:
            recorder.record_event(Access(REVOKED_USER, node_id, "Produce", start_time, is_served))
        is_served = try_fetch(connection, RESTRICTED_TOPIC)
        recorder.record_event(Access(REVOKED_USER, node_id, "Fetch", start_time, is_served))

    repeat_requests(context, REVOKED_USER, [call_node])
