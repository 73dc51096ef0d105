"""An open-loop load of idempotent librdkafka producers with default settings, except linger.ms=0."""

import collections
import functools
import gc
import multiprocessing
import os
import random
import struct
import threading
import time
from concurrent.futures import ProcessPoolExecutor
from multiprocessing.synchronize import Event
from typing import Any, NamedTuple, Self

from confluent_kafka import KafkaError, Message, Producer
from harness.librdkafka import read_partitions
from harness.support import check_condition

TOPIC = "librdkafka"
HEADER = struct.Struct(">II")
RECORD_BYTES = 500
TIMEOUT_SECONDS = 60
# One interpreter sends this many records per second without falling behind its schedule.
RATE_PER_PROCESS = 1000


class Append(NamedTuple):
    producer_index: int
    sequence: int
    partition: int
    scheduled_seconds: float
    latency_ms: float


def create_tls_settings() -> dict[str, str]:
    """Uses the credentials that the environment has for `flotilla`."""
    return {
        "security.protocol": "ssl",
        "ssl.ca.location": os.environ["FLOTILLA_TLS_CA"],
        "ssl.certificate.location": os.environ["FLOTILLA_TLS_CERT"],
        "ssl.key.location": os.environ["FLOTILLA_TLS_KEY"],
    }


def send_appends(
    bootstrap: str, indexes: range, rate: float, partition_count: int, stop_event: Event
) -> list[Append]:
    settings = {"bootstrap.servers": bootstrap, "enable.idempotence": True, "linger.ms": 0}
    settings |= {"log_level": 0} | create_tls_settings()
    producers = {index: Producer(settings | {"client.id": f"c{index}"}) for index in indexes}
    appends: list[Append] = []
    errors: list[KafkaError] = []

    def record_delivery(append: Append, error: KafkaError | None, message: Message) -> None:
        if error:
            errors.append(error)
        else:
            appends.append(append._replace(latency_ms=append.latency_ms + 1000 * message.latency()))

    def poll_producer(producer: Producer) -> None:
        while not flushed.is_set():
            producer.poll(0.1)

    # latency() counts until the callback runs, so each producer has a thread that waits for those.
    flushed = threading.Event()
    threads = [threading.Thread(target=poll_producer, args=[p], daemon=True) for p in producers.values()]
    for thread in threads:
        thread.start()
    weights = [1 / rank**0.99 for rank in range(1, partition_count + 1)]
    scheduled_seconds = time.monotonic()
    sequence = 0
    # Each call of the event is a round trip to another process.
    while sequence % 100 != 0 or not stop_event.is_set():
        index = random.choice(indexes)
        partition = random.choices(range(partition_count), weights)[0]
        value = HEADER.pack(index, sequence) + random.randbytes(RECORD_BYTES - HEADER.size)
        scheduled_seconds += random.expovariate(rate)
        time.sleep(max(0, scheduled_seconds - time.monotonic()))
        delay_ms = 1000 * (time.monotonic() - scheduled_seconds)
        append = Append(index, sequence, partition, scheduled_seconds, delay_ms)
        callback = functools.partial(record_delivery, append)
        producers[index].produce(TOPIC, value, partition=partition, on_delivery=callback)
        sequence += 1
    for producer in producers.values():
        producer.flush(TIMEOUT_SECONDS)
    flushed.set()
    for thread in threads:
        thread.join()
    check_condition(
        len(appends) == sequence,
        f"Appends have failed: sent={sequence} acknowledged={len(appends)} errors={errors[:3]}",
    )
    return appends


class LibrdkafkaLoad:
    """A context manager around the producers' processes. The topic must exist."""

    def __init__(self, cluster: Any, producer_count: int, rate: int, partition_count: int) -> None:
        self._cluster = cluster
        self._partition_count = partition_count
        process_count = min(producer_count, -(-rate // RATE_PER_PROCESS))
        self._manager = multiprocessing.Manager()
        self._stop_event: Any = self._manager.Event()
        # A full collection of the recorded appends would count as latency.
        self._executor = ProcessPoolExecutor(process_count, initializer=gc.disable)
        self._futures = [
            self._executor.submit(
                send_appends,
                cluster.bootstrap_addresses,
                range(index, producer_count, process_count),
                rate / process_count,
                partition_count,
                self._stop_event,
            )
            for index in range(process_count)
        ]

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._stop_event.set()
        self._executor.shutdown()
        self._manager.shutdown()

    def get_bootstrap(self) -> str:
        return str(self._cluster.bootstrap_addresses)

    def collect_appends(self) -> list[Append]:
        """Ends the load, and fails unless every append was acknowledged."""
        self._stop_event.set()
        return [append for future in self._futures for append in future.result()]

    def verify_appends(self, appends: list[Append]) -> None:
        """Fails unless the topic has each append once, in the order of its producer."""
        expected = collections.defaultdict(list)
        for append in sorted(appends):
            expected[append.producer_index, append.partition].append(append.sequence)
        stored = collections.defaultdict(list)
        partitions = range(self._partition_count)
        for message in read_partitions(self, TOPIC, partitions, TIMEOUT_SECONDS, create_tls_settings()):
            if not message.error():
                index, sequence = HEADER.unpack_from(message.value())
                stored[index, message.partition()].append(sequence)
        keys = [key for key in expected.keys() | stored.keys() if expected[key] != stored[key]]
        check_condition(not keys, f"The log differs for these producers and partitions: {keys[:10]}")
