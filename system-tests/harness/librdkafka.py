"""librdkafka clients that record their results, and the check of that record against the log."""

import hashlib
import itertools
import threading
import time
import uuid

from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaError, Producer, TopicPartition

from harness.support import check_condition, log_event, start_thread, wait_until

MAX_ASSIGNED_PARTITIONS = 4000
# The settings that docs/clients.md recommends for a quick failover.
FAILOVER_SETTINGS = {
    "retry.backoff.ms": 10,
    "topic.metadata.refresh.fast.interval.ms": 10,
    "reconnect.backoff.ms": 10,
    "reconnect.backoff.max.ms": 100,
    "socket.timeout.ms": 1000,
    "request.timeout.ms": 1000,
    "socket.connection.setup.timeout.ms": 1000,
}


def create_producer(cluster, settings=None, node_ids=None):
    defaults = {"enable.idempotence": True, "log_level": 0}
    return Producer(
        {"bootstrap.servers": cluster.get_bootstrap(node_ids)} | defaults | (settings or {})
    )


def create_consumer(cluster, group, settings=None):
    defaults = {"group.id": group, "auto.offset.reset": "earliest", "log_level": 0}
    return Consumer({"bootstrap.servers": cluster.get_bootstrap()} | defaults | (settings or {}))


def read_partitions(cluster, topic, partitions, idle_timeout_seconds, tls_settings=None):
    """Yields each record, and the end of each partition as a message with an error."""
    partitions = list(partitions)
    for index in range(0, len(partitions), MAX_ASSIGNED_PARTITIONS):
        assignment = partitions[index : index + MAX_ASSIGNED_PARTITIONS]
        yield from _read_assignment(cluster, topic, assignment, idle_timeout_seconds, tls_settings)


def _read_assignment(cluster, topic, partitions, idle_timeout_seconds, tls_settings):
    settings = {"enable.auto.commit": False, "enable.partition.eof": True, "check.crcs": True}
    settings |= tls_settings or {}
    consumer = create_consumer(cluster, "unused", settings | {"fetch.queue.backoff.ms": 10})
    consumer.assign([TopicPartition(topic, index, OFFSET_BEGINNING) for index in partitions])
    unfinished = set(partitions)
    deadline = time.monotonic() + idle_timeout_seconds
    while unfinished and time.monotonic() < deadline:
        for message in consumer.consume(5000, 0.2):
            if not message.error():
                deadline = time.monotonic() + idle_timeout_seconds
                yield message
            elif message.error().code() == KafkaError._PARTITION_EOF:
                unfinished.discard(message.partition())
                yield message
    # Without a coordinator, close would block.
    start_thread(consumer.close)


class RecordingProducer:
    """An idempotent producer whose numbered records go to its partitions in turn."""

    def __init__(self, cluster, topic, partitions=(0,), record_bytes=100, **options):
        self._cluster, self._topic, self._partitions = cluster, topic, list(partitions)
        self._record_bytes = record_bytes
        self._prefix = uuid.uuid4().hex[:8].encode()
        self._producer = create_producer(cluster, **options)
        self._sent_count = 0
        self._stop_requested = threading.Event()
        self._acknowledgment_times = []
        # The partition and the offset by record number. librdkafka can omit the offset.
        self.positions = {}

    def _create_value(self, number):
        header = self._prefix + b"%012d" % number
        return header + hashlib.shake_128(header).digest(self._record_bytes - len(header))

    def _send_record(self):
        number = self._sent_count

        def record_delivery(error, message):
            if not error:
                self._acknowledgment_times.append(time.monotonic())
                self.positions[number] = message.partition(), message.offset()

        partition = self._partitions[number % len(self._partitions)]
        try:
            self._producer.produce(
                self._topic,
                self._create_value(number),
                partition=partition,
                on_delivery=record_delivery,
            )
            self._sent_count += 1
        except BufferError:
            self._producer.poll(0.05)

    def try_appends(self, record_count, timeout_seconds):
        """Returns how many of record_count appends were acknowledged within timeout_seconds."""
        earlier_count, end_count = len(self.positions), self._sent_count + record_count
        deadline = time.monotonic() + timeout_seconds
        while self._sent_count < end_count and time.monotonic() < deadline:
            self._send_record()
        self._producer.flush(max(1, deadline - time.monotonic()))
        return len(self.positions) - earlier_count

    def append_records(self, record_count, timeout_seconds=120):
        acknowledged_count = self.try_appends(record_count, timeout_seconds)
        check_condition(
            acknowledged_count >= record_count,
            f"Appends have failed: record_count={record_count} acknowledged={acknowledged_count}",
        )
        return self

    def start_load(self, records_per_second):
        """Returns when the first appends are acknowledged."""

        def send_records():
            start_time, earlier_count = time.monotonic(), self._sent_count
            while not self._stop_requested.is_set():
                due_count = (time.monotonic() - start_time) * records_per_second
                if self._sent_count - earlier_count < due_count:
                    self._send_record()
                else:
                    self._producer.poll(0.01)

        self._thread = start_thread(send_records)
        wait_until("appends are acknowledged", lambda: len(self.positions) > 10, 60)
        return self

    def stop_load(self, flush_seconds=30):
        self._stop_requested.set()
        self._thread.join()
        self._producer.flush(flush_seconds)
        return self

    def count_acknowledgments(self, start_time):
        return sum(moment >= start_time for moment in self._acknowledgment_times)

    def get_longest_stall(self, start_time):
        """Returns the longest time since start_time without an acknowledgment, in seconds."""
        times = [moment for moment in self._acknowledgment_times if moment >= start_time]
        pairs = itertools.pairwise([start_time, *times, time.monotonic()])
        return round(max(later - earlier for earlier, later in pairs), 1)

    def find_violations(
        self, idle_timeout_seconds=30, allows_gaps=False, tls_settings=None, first_offset=0
    ):
        """Reads the partitions, and returns what contradicts the acknowledgments."""
        unread, violations = dict(self.positions), []
        next_offsets, last_numbers, unfinished = {}, {}, set(self._partitions)
        for message in read_partitions(
            self._cluster, self._topic, self._partitions, idle_timeout_seconds, tls_settings
        ):
            partition, offset = message.partition(), message.offset()
            if message.error():
                unfinished.discard(partition)
                continue
            if offset != next_offsets.get(partition, first_offset) and not allows_gaps:
                violations.append(f"gap before {partition}:{offset}")
            next_offsets[partition] = offset + 1
            if message.value().startswith(self._prefix):
                number = int(message.value()[8:20])
                if number <= last_numbers.get(partition, -1):
                    violations.append(f"duplicate or reordered record at {partition}:{offset}")
                last_numbers[partition] = number
                is_in_place = unread.pop(number, (partition, None))[1] in (offset, None, -1001)
                if message.value() != self._create_value(number) or not is_in_place:
                    violations.append(f"changed or displaced record at {partition}:{offset}")
        if unfinished:
            violations.insert(0, f"{len(unfinished)} partitions cannot be read to their end")
        if unread:
            violations.insert(0, f"{len(unread)} of {len(self.positions)} records are missing")
        log_event(f"acknowledged_count={len(self.positions)} violation_count={len(violations)}")
        return violations[:5]


class GroupMember:
    """A consumer of the topic auth on its own thread, which records its rebalances."""

    def __init__(self, cluster, group, settings=None):
        self.events = []
        self.record_count = 0
        self._stop_requested = threading.Event()
        self._consumer = create_consumer(cluster, group, settings)
        callbacks = {
            f"on_{event}": lambda *_, event=event: self.events.append(event)
            for event in ("assign", "revoke", "lost")
        }
        self._consumer.subscribe(["auth"], **callbacks)
        self._thread = start_thread(self._poll_records)

    def _poll_records(self):
        while not self._stop_requested.is_set():
            message = self._consumer.poll(0.2)
            self.record_count += message is not None and not message.error()
        self._consumer.close()

    def wait_for_assignment(self):
        wait_until("the consumer has an assignment", lambda: self.events, 90)
        return self

    def stop_consumer(self):
        self._stop_requested.set()
        self._thread.join(30)
