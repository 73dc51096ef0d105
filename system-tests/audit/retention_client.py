"""Appends records with right and wrong timestamps to topics with an age limit."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from confluent_kafka import OFFSET_BEGINNING, KafkaError, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, OffsetSpec

from history import (
    AGED_TOPIC,
    EXPIRING_TOPIC,
    TIMESTAMPS_TOPIC,
    AgedAppend,
    AgedRecord,
    Recorder,
    StartOffset,
    compute_digest,
)
from stock_clients import (
    DRAIN_TIMEOUT_SECONDS,
    RECOMMENDED_SETTINGS,
    SCAN_TIMEOUT_SECONDS,
    create_consumer,
    create_settings,
    query_offsets,
    refresh_metadata,
)

PARTITION_COUNTS = {AGED_TOPIC: 4, TIMESTAMPS_TOPIC: 4, EXPIRING_TOPIC: 16}
ALL_PARTITIONS = [
    (topic, index) for topic, count in PARTITION_COUNTS.items() for index in range(count)
]
# Only whole segments expire, so the partitions of EXPIRING_TOPIC take appends in turn.
PARTITION_TURN_SECONDS = 15


def create_timestamp(topic: str, partition: int, generator: random.Random) -> int:
    """Outside AGED_TOPIC the unit is, by partition: seconds, microseconds, mixed, milliseconds."""
    factors = [1, 1_000_000, generator.choice([1, 1000, 1_000_000]), 1000]
    return int(time.time() * (1000 if topic == AGED_TOPIC else factors[partition % len(factors)]))


def compute_record_digest(timestamp: int, value: bytes) -> int:
    return compute_digest(timestamp.to_bytes(8, "big", signed=True) + value)


def produce_records(context, recorder: Recorder) -> None:
    generator = random.Random(f"{context.seed}/{context.name}")
    settings = {**RECOMMENDED_SETTINGS, "enable.idempotence": True}
    producer = Producer(create_settings(context.bootstrap_servers, settings))

    def handle_delivery(digest: int, start_time: float, error, message) -> None:
        key = (message.topic(), message.partition())
        recorder.record_check("P4-answer", error is None, f"{key} {start_time=}: {error}")
        if error is None:
            recorder.record_event(
                AgedAppend(*key, digest, start_time, time.monotonic(), message.offset())
            )

    first_time = time.monotonic()
    while not context.stop_event.wait(0.05):
        turn_index = int((time.monotonic() - first_time) / PARTITION_TURN_SECONDS)
        for topic, count in PARTITION_COUNTS.items():
            index = turn_index % count if topic == EXPIRING_TOPIC else generator.randrange(count)
            timestamp = create_timestamp(topic, index, generator)
            value = generator.randbytes(100)
            digest = compute_record_digest(timestamp, value)
            callback = partial(handle_delivery, digest, time.monotonic())
            producer.produce(
                topic, value, partition=index, timestamp=timestamp, on_delivery=callback
            )
        producer.poll(0)
    pending_count = producer.flush(DRAIN_TIMEOUT_SECONDS)
    recorder.record_check("P4-answer", not pending_count, f"{context.name} {pending_count=}")


def run_retention_client(context, recorder: Recorder) -> None:
    admin_client = AdminClient(create_settings(context.bootstrap_servers, RECOMMENDED_SETTINGS))
    with ThreadPoolExecutor(1) as executor:
        producer_task = executor.submit(produce_records, context, recorder)
        while not context.stop_event.wait(0.25):
            start_time = time.monotonic()
            offsets = query_offsets(admin_client, ALL_PARTITIONS, OffsetSpec.earliest())
            times = (start_time, time.monotonic())
            for (topic, partition), offset in offsets.items():
                recorder.record_event(StartOffset(topic, partition, *times, offset))
            for topic in {key[0] for key in ALL_PARTITIONS if key not in offsets}:
                refresh_metadata(admin_client, topic)
    producer_task.result()


def scan_aged_topics(bootstrap_servers: str, recorder: Recorder) -> None:
    """Records the content of the topics whose age limit no record reaches during a run."""
    settings = {**RECOMMENDED_SETTINGS, "fetch.wait.max.ms": 20, "enable.partition.eof": True}
    consumer = create_consumer(bootstrap_servers, settings)
    remaining = {key for key in ALL_PARTITIONS if key[0] != EXPIRING_TOPIC}
    consumer.assign([TopicPartition(*key, OFFSET_BEGINNING) for key in remaining])
    deadline = time.monotonic() + SCAN_TIMEOUT_SECONDS
    while remaining and time.monotonic() < deadline:
        for message in consumer.consume(2000, 0.05):
            key = (message.topic(), message.partition())
            if message.error() is None:
                digest = compute_record_digest(message.timestamp()[1], message.value())
                recorder.record_event(AgedRecord(*key, message.offset(), digest))
            elif message.error().code() == KafkaError._PARTITION_EOF:
                remaining.discard(key)
    consumer.close()
    if remaining:
        raise TimeoutError(f"the scan did not reach the end of partitions={sorted(remaining)}")
