"""Recorded librdkafka clients that commit offsets. Each run_* function is the body of a process."""

import random
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from itertools import count

from confluent_kafka import OFFSET_INVALID, Consumer, KafkaException, TopicPartition

from cluster import wait_until
from group_protocol import ACTIVE_GROUPS, IDLE_GROUPS
from history import (
    ACKNOWLEDGED,
    NO_OFFSET,
    TOPIC,
    UNKNOWN,
    GroupEnd,
    OffsetCommit,
    OffsetFetch,
    Read,
    Recorder,
    Seek,
    compute_digest,
)
from stock_clients import DRAIN_TIMEOUT_SECONDS, PARTITIONS, create_consumer, wait_for_end_offsets

SUBSCRIBER_GROUP = "subscribers"
MEMBER_COUNT = 2
COMMIT_INTERVAL_SECONDS = 0.5
# The request timeout stays at 60 s, above the length of every fault. After a timeout the client
# would retry, and the first attempt could legitimately overwrite a later commit.
COMMIT_SETTINGS = {"reconnect.backoff.max.ms": 500}
MEMBER_SETTINGS = {
    **COMMIT_SETTINGS,
    "group.id": SUBSCRIBER_GROUP,
    "auto.offset.reset": "earliest",
    "session.timeout.ms": 10_000,
    "heartbeat.interval.ms": 300,
}


class OffsetClient:
    """Commits and fetches the offsets of one group and topic, and records each call."""

    def __init__(
        self, consumer: Consumer, recorder: Recorder, group: str, topic: str, incarnation: int = 0
    ) -> None:
        self._consumer = consumer
        self._recorder = recorder
        self._group = group
        self._topic = topic
        self._recorded_topic = f"{topic}#{incarnation}" if incarnation else topic

    def commit_offsets(self, offsets: dict[int, int]) -> bool:
        """Returns whether the offsets of all partitions were acknowledged."""
        request = [TopicPartition(self._topic, *entry) for entry in offsets.items()]
        start_time = time.monotonic()
        try:
            results = self._consumer.commit(offsets=request, asynchronous=False)
        except KafkaException:
            results = []
        times = (start_time, time.monotonic())
        acknowledged = {result.partition for result in results if result.error is None}
        for partition, offset in offsets.items():
            outcome = ACKNOWLEDGED if partition in acknowledged else UNKNOWN
            self._recorder.record_event(
                OffsetCommit(self._group, self._recorded_topic, partition, *times, offset, outcome)
            )
        return acknowledged == offsets.keys()

    def fetch_offsets(self, partitions: range = range(1)) -> list[int]:
        """Returns the offsets, or an empty list unless all `partitions` were answered."""
        request = [TopicPartition(self._topic, partition) for partition in partitions]
        start_time = time.monotonic()
        try:
            results = [r for r in self._consumer.committed(request, timeout=2) if r.error is None]
        except KafkaException:
            return []
        times = (start_time, time.monotonic())
        for result in results:
            key = (self._group, self._recorded_topic, result.partition)
            offset = NO_OFFSET if result.offset == OFFSET_INVALID else result.offset
            self._recorder.record_event(OffsetFetch("librdkafka", *key, *times, offset))
        return [result.offset for result in results] if len(results) == len(partitions) else []


def create_group_consumer(bootstrap_servers: str, group: str) -> Consumer:
    return create_consumer(bootstrap_servers, {**COMMIT_SETTINGS, "group.id": group})


def run_offset_clients(context, recorder: Recorder) -> None:
    """An active group commits continuously. An idle group commits once, so a loss is permanent."""

    def run_group(group: str) -> None:
        consumer = create_group_consumer(context.bootstrap_servers, group)
        client = OffsetClient(consumer, recorder, group, TOPIC)
        offsets = count(1)
        wait_until(lambda: client.commit_offsets({0: next(offsets)}), f"a commit of {group=}")
        while not context.stop_event.wait(0.05 if group in ACTIVE_GROUPS else 0.5):
            # The next commit waits for a fetch, because it would hide the loss of the previous one.
            if client.fetch_offsets() and group in ACTIVE_GROUPS:
                client.commit_offsets({0: next(offsets)})

    groups = ACTIVE_GROUPS + IDLE_GROUPS
    with ThreadPoolExecutor(len(groups)) as executor:
        list(executor.map(run_group, groups))


def fetch_final_offsets(bootstrap_servers: str, recorder: Recorder) -> None:
    for group in [SUBSCRIBER_GROUP, *ACTIVE_GROUPS, *IDLE_GROUPS]:
        consumer = create_group_consumer(bootstrap_servers, group)
        client = OffsetClient(consumer, recorder, group, TOPIC)
        wait_until(lambda: client.fetch_offsets(PARTITIONS), f"the offsets of {group=}")
        consumer.close()


class Subscriber:
    """A member of SUBSCRIBER_GROUP, which commits only the records that it has recorded."""

    def __init__(self, bootstrap_servers: str, name: str, recorder: Recorder) -> None:
        self._reader = f"{SUBSCRIBER_GROUP}/{name}"
        self._recorder = recorder
        self._consumer = create_consumer(bootstrap_servers, MEMBER_SETTINGS)
        self._client = OffsetClient(self._consumer, recorder, SUBSCRIBER_GROUP, TOPIC)
        self._assignment_times: dict[int, float] = {}  # Of the partitions without a record yet.
        self._reads: dict[int, Read] = {}
        self.positions: dict[int, int] = {}
        self._consumer.subscribe([TOPIC], on_assign=self._handle_assignment)

    def consume_and_commit(self) -> None:
        deadline = time.monotonic() + COMMIT_INTERVAL_SECONDS
        while time.monotonic() < deadline:
            message = self._consumer.poll(0.05)
            if message is not None and message.error() is None:
                self._add_record(message.partition(), message.offset(), message.value())
        if offsets := self._record_reads():
            self._client.commit_offsets(offsets)

    def leave_group(self) -> None:
        self._consumer.close()

    def _handle_assignment(self, _consumer: Consumer, partitions: list[TopicPartition]) -> None:
        self._record_reads()
        self._assignment_times = {entry.partition: time.monotonic() for entry in partitions}

    def _add_record(self, partition: int, offset: int, value: bytes) -> None:
        if partition in self._assignment_times:
            # The first record after an assignment reveals the offset that the client has fetched.
            times = (self._assignment_times.pop(partition), time.monotonic())
            key = (SUBSCRIBER_GROUP, TOPIC, partition)
            self._recorder.record_event(
                OffsetFetch(self._reader, *key, *times, offset or NO_OFFSET)
            )
            self._recorder.record_event(Seek(self._reader, partition, offset))
        read = self._reads.setdefault(partition, Read(self._reader, partition, [], []))
        read.offsets.append(offset)
        read.digests.append(compute_digest(value))

    def _record_reads(self) -> dict[int, int]:
        offsets = {partition: read.offsets[-1] + 1 for partition, read in self._reads.items()}
        for read in self._reads.values():
            self._recorder.record_event(read)
        self._reads = {}
        self.positions.update(offsets)
        return offsets


def run_subscribers(context, recorder: Recorder) -> None:
    """Replaces each member every few seconds. The group must reach the final end offsets."""
    positions: list[dict[int, int]] = [defaultdict(int) for _ in range(MEMBER_COUNT)]
    is_finished = False

    def run_members(thread_index: int) -> None:
        generator = random.Random(f"{context.seed}/{context.name}/{thread_index}")
        member_indexes = count()
        while not is_finished:
            name = f"{thread_index}-{next(member_indexes)}"
            member = Subscriber(context.get_current_servers(), name, recorder)
            deadline = time.monotonic() + generator.uniform(4, 20)
            while not is_finished and time.monotonic() < deadline:
                member.consume_and_commit()
                positions[thread_index].update(member.positions)
            member.leave_group()

    with ThreadPoolExecutor(MEMBER_COUNT) as executor:
        results = executor.map(run_members, range(MEMBER_COUNT))
        try:
            context.stop_event.wait()
            deadline = time.monotonic() + DRAIN_TIMEOUT_SECONDS
            end_offsets = wait_for_end_offsets(context.get_current_servers(), deadline)
            for partition, end_offset in end_offsets.items():
                recorder.record_event(GroupEnd(SUBSCRIBER_GROUP, partition, end_offset))
                while time.monotonic() < deadline and all(
                    offsets[partition] < end_offset for offsets in positions
                ):
                    time.sleep(0.05)
        finally:
            is_finished = True
        list(results)
