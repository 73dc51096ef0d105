"""Recorded librdkafka clients. Each run_* function is the body of one process."""

import json
import logging
import os
import random
import time
from concurrent.futures import wait
from functools import partial
from typing import NamedTuple

from confluent_kafka import (
    OFFSET_INVALID,
    Consumer,
    KafkaError,
    KafkaException,
    Producer,
    TopicPartition,
)
from confluent_kafka.admin import AdminClient, OffsetSpec

from history import (
    ACKNOWLEDGED,
    PARTITION_COUNT,
    TOPIC,
    UNKNOWN,
    Append,
    EndOffset,
    Read,
    Seek,
    StoredLog,
    compute_digest,
    group_by,
)

PARTITIONS = range(PARTITION_COUNT)
ZIPF_WEIGHTS = [1 / (partition + 1) ** 0.9 for partition in PARTITIONS]
DRAIN_TIMEOUT_SECONDS = 45
SCAN_TIMEOUT_SECONDS = 60
HISTORY_READ_RECORD_COUNT = 3000

# The settings that docs/clients.md recommends.
RECOMMENDED_SETTINGS = {
    "retry.backoff.ms": 10,
    "topic.metadata.refresh.fast.interval.ms": 10,
    "socket.timeout.ms": 1000,
    "socket.connection.setup.timeout.ms": 1000,
}
CONNECTION_ERRORS = {KafkaError._TRANSPORT, KafkaError._ALL_BROKERS_DOWN, KafkaError._TIMED_OUT}


class ProducerProfile(NamedTuple):
    appends_per_second: int
    settings: dict
    value_sizes: range = range(200, 801)
    partition_weights: list[float] = ZIPF_WEIGHTS


def create_settings(bootstrap_servers, settings):
    """AUDIT_CLIENT_SETTINGS can add settings as a JSON object, such as credentials."""
    return {
        "bootstrap.servers": bootstrap_servers,
        "logger": logging.getLogger("kafka"),
        **json.loads(os.environ.get("AUDIT_CLIENT_SETTINGS", "{}")),
        **settings,
    }


def run_producer(profile, context, recorder):
    """Sends open-loop, so a stall of the cluster does not lower the load."""
    generator = random.Random(f"{context.seed}/{context.name}")
    settings = {"enable.idempotence": True, **profile.settings}
    producer = Producer(create_settings(context.bootstrap_servers, settings))
    pending = {}

    def record_result(digest, outcome, offset, error):
        partition, start_time = pending.pop(digest)
        times = (start_time, time.monotonic())
        recorder.record_event(
            Append(context.name, True, partition, digest, *times, outcome, offset, error)
        )

    def handle_delivery(digest, error, message):
        if error is None:
            offset = message.offset()
            # Only a timeout within the client excuses a missing offset. The checker rejects -1.
            if offset is None and "socket.timeout.ms" not in settings:
                offset = -1
            record_result(digest, ACKNOWLEDGED, offset, "")
        else:
            record_result(digest, UNKNOWN, -1, str(error))

    next_send_time = time.monotonic()
    try:
        while not context.stop_event.is_set():
            while next_send_time <= time.monotonic():
                next_send_time += generator.expovariate(profile.appends_per_second)
                (partition,) = generator.choices(PARTITIONS, profile.partition_weights)
                value = generator.randbytes(generator.choice(profile.value_sizes))
                digest = compute_digest(value)
                pending[digest] = (partition, time.monotonic())
                producer.produce(
                    TOPIC, value, partition=partition, on_delivery=partial(handle_delivery, digest)
                )
            producer.poll(0.002)
        producer.flush(DRAIN_TIMEOUT_SECONDS)
    finally:
        for digest in list(pending):
            record_result(digest, UNKNOWN, -1, "no delivery report")


def create_consumer(bootstrap_servers, settings):
    # The Python binding demands a group ID. With assign(), the group is never joined.
    required = {"group.id": "unused", "enable.auto.commit": False, "auto.offset.reset": "error"}
    return Consumer(
        create_settings(bootstrap_servers, {**required, "check.crcs": True, **settings})
    )


def poll_records(consumer, reader, recorder):
    """Returns one Read per partition that had records, and records errors as violations."""
    records = []
    for message in consumer.consume(2000, 0.05):
        error = message.error()
        if error is None:
            records.append(message)
        elif error.code() not in CONNECTION_ERRORS and "FindCoordinator" not in error.str():
            recorder.record_check(
                "consumers", False, f"{reader} partition={message.partition()}: {error}"
            )
    return [
        Read(
            reader,
            partition,
            [m.offset() for m in messages],
            [compute_digest(m.value()) for m in messages],
        )
        for partition, messages in group_by(records, lambda message: message.partition()).items()
    ]


def query_end_offset(consumer, partition):
    """Returns the end offset, or None if the partition is unavailable."""
    try:
        watermarks = consumer.get_watermark_offsets(TopicPartition(TOPIC, partition), timeout=2)
    except KafkaException:
        return None
    return watermarks[1] if watermarks else None


def run_tail_consumer(settings, context, recorder):
    """Follows all partitions, and must reach the end offsets that it sees when the load ends."""
    consumer = create_consumer(context.bootstrap_servers, settings)
    consumer.assign([TopicPartition(TOPIC, partition, 0) for partition in PARTITIONS])
    positions = dict.fromkeys(PARTITIONS, 0)
    for partition in PARTITIONS:
        recorder.record_event(Seek(context.name, partition, 0))

    def poll_once():
        for read in poll_records(consumer, context.name, recorder):
            recorder.record_event(read)
            positions[read.partition] = read.offsets[-1] + 1

    while not context.stop_event.is_set():
        poll_once()
    deadline = time.monotonic() + DRAIN_TIMEOUT_SECONDS
    for partition, end_offset in wait_for_end_offsets(context.bootstrap_servers, deadline).items():
        while positions[partition] < end_offset and time.monotonic() < deadline:
            poll_once()
        description = (
            f"{context.name} {partition=} stopped at {positions[partition]}, before {end_offset=}"
        )
        recorder.record_check("consumers", positions[partition] >= end_offset, description)


def run_history_consumer(context, recorder):
    """Reads random old ranges, which come from disk or from the group that still holds them."""
    generator = random.Random(f"{context.seed}/{context.name}")
    settings = {**RECOMMENDED_SETTINGS, "fetch.wait.max.ms": 50, "queued.min.messages": 2000}
    consumer = create_consumer(context.bootstrap_servers, settings)
    while not context.stop_event.wait(0.05):
        (partition,) = generator.choices(PARTITIONS, ZIPF_WEIGHTS)
        start_time = time.monotonic()
        end_offset = query_end_offset(consumer, partition)
        if not end_offset:
            continue
        recorder.record_event(
            EndOffset(context.name, partition, start_time, time.monotonic(), end_offset)
        )
        position = generator.randrange(end_offset)
        end_offset = min(end_offset, position + HISTORY_READ_RECORD_COUNT)
        consumer.assign([TopicPartition(TOPIC, partition, position)])
        recorder.record_event(Seek(context.name, partition, position))
        while position < end_offset and not context.stop_event.is_set():
            for read in poll_records(consumer, context.name, recorder):
                recorder.record_event(read)
                position = read.offsets[-1] + 1
        consumer.unassign()


def query_offsets(admin_client, keys, offset_spec):
    """Returns the offsets of those (topic, partition) `keys` that answered."""
    request = {TopicPartition(*key): offset_spec for key in keys}
    futures = admin_client.list_offsets(request, request_timeout=2)
    wait(futures.values())
    offsets = {
        (key.topic, key.partition): future.result().offset
        for key, future in futures.items()
        if future.exception() is None
    }
    # librdkafka sends no request for a partition without a leader, and reports OFFSET_INVALID.
    return {key: offset for key, offset in offsets.items() if offset != OFFSET_INVALID}


def query_end_offsets(admin_client, partitions):
    keys = [(TOPIC, partition) for partition in partitions]
    offsets = query_offsets(admin_client, keys, OffsetSpec.latest())
    return {partition: offset for (_, partition), offset in offsets.items()}


def run_end_offset_client(context, recorder):
    admin_client = AdminClient(create_settings(context.bootstrap_servers, RECOMMENDED_SETTINGS))
    while not context.stop_event.wait(0.03):
        start_time = time.monotonic()
        end_offsets = query_end_offsets(admin_client, PARTITIONS)
        end_time = time.monotonic()
        if len(end_offsets) < PARTITION_COUNT:
            refresh_metadata(admin_client)
        for partition, end_offset in end_offsets.items():
            recorder.record_event(
                EndOffset(context.name, partition, start_time, end_time, end_offset)
            )


def refresh_metadata(admin_client, topic=TOPIC):
    """list_offsets does not refresh the cached leaders after an error."""
    try:
        admin_client.list_topics(topic, timeout=1)
    except KafkaException as error:
        logging.info("Metadata is unavailable: %s", error)


def wait_for_end_offsets(bootstrap_servers, deadline):
    admin_client = AdminClient(create_settings(bootstrap_servers, RECOMMENDED_SETTINGS))
    while len(end_offsets := query_end_offsets(admin_client, PARTITIONS)) < PARTITION_COUNT:
        if time.monotonic() > deadline:
            raise TimeoutError(
                f"no end offset for partitions={set(PARTITIONS) - end_offsets.keys()}"
            )
        time.sleep(0.1)
        refresh_metadata(admin_client)
    return end_offsets


def scan_stored_logs(bootstrap_servers, scan_index, recorder):
    deadline = time.monotonic() + SCAN_TIMEOUT_SECONDS
    logs = {
        partition: StoredLog(scan_index, partition, end_offset, [], [])
        for partition, end_offset in wait_for_end_offsets(bootstrap_servers, deadline).items()
    }
    settings = {**RECOMMENDED_SETTINGS, "fetch.wait.max.ms": 20, "fetch.queue.backoff.ms": 10}
    consumer = create_consumer(bootstrap_servers, settings)
    consumer.assign([TopicPartition(TOPIC, partition, 0) for partition in PARTITIONS])
    while time.monotonic() < deadline and any(
        len(log.offsets) < log.end_offset for log in logs.values()
    ):
        for read in poll_records(consumer, f"scan-{scan_index}", recorder):
            logs[read.partition].offsets.extend(read.offsets)
            logs[read.partition].digests.extend(read.digests)
    consumer.close()
    for log in logs.values():
        recorder.record_event(log)
