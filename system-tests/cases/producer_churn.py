"""Beyond the limit of expired producers, no retry is stored twice, and each producer continues."""

import contextlib
import random
import struct
import time

from kafka.record.default_records import DefaultRecordBatchBuilder

from harness import wire
from harness.librdkafka import read_partitions
from harness.promise import check_equal, check_no_exit, check_promise
from harness.support import log_event, poll_until, start_thread

PARTITION_COUNT = 3
PRODUCER_COUNT = 36_000
PIPELINE_DEPTH = 300
RETRIABLE_ERRORS = {5, 6, 7, 19, 56}


def encode_append(producer_id, partition, sequence):
    builder = DefaultRecordBatchBuilder(2, 0, False, producer_id, 0, sequence, 1 << 20)
    builder.append(0, 1_700_000_000_000, None, b"%d-%d" % (producer_id, sequence), [])
    return wire.encode_produce("auth", [partition], bytes(builder.build()))


class Producers:
    def __init__(self, cluster):
        self._cluster = cluster
        self.offsets, self.violations, self.error_counts = {}, [], {}

    def send_appends(self, appends, timeout_seconds=120):
        """Repeats each (producer_id, partition, sequence) at any node until it is acknowledged."""
        deadline = time.monotonic() + timeout_seconds
        while appends and time.monotonic() < deadline:
            node = self._cluster.nodes[random.choice(self._cluster.list_running_ids() or [1])]
            finished = set()
            with contextlib.suppress(OSError), wire.KafkaConnection(node, 15) as connection:
                for append in appends:
                    connection.send_request(wire.PRODUCE, 3, encode_append(*append))
                for append in appends:
                    error_code, offset = connection.read_produce_response("auth")
                    self.error_counts[error_code] = self.error_counts.get(error_code, 0) + 1
                    if error_code in RETRIABLE_ERRORS:
                        continue
                    finished.add(append)
                    if error_code or self.offsets.setdefault(append, offset) != offset:
                        self.violations.append((append, error_code, offset))
            appends = [append for append in appends if append not in finished]
            time.sleep(0 if finished else 0.05)
        check_promise(not appends, "all appends end", len(appends)) if appends else None

    def allocate_ids(self, count):
        def allocate_at_node(connection):
            for _ in range(count):
                connection.send_request(wire.INIT_PRODUCER_ID, 0, struct.pack(">hi", -1, 60_000))
            results = [
                struct.unpack_from(">hq", connection.read_response(), 4) for _ in range(count)
            ]
            return [producer_id for error_code, producer_id in results if not error_code]

        node_ids = self._cluster.list_running_ids()
        random.shuffle(node_ids)
        return wire.try_nodes(self._cluster, node_ids, 60, allocate_at_node) or []


def test_retries_of_dropped_producers(cluster):
    """Producers come, retry and continue during kills and moves. A control run has no faults."""

    def inject_faults():
        while not is_finished and not cluster.is_control:
            time.sleep(6)
            names = [f"auth:{index}" for index in range(PARTITION_COUNT)]
            spec = {"type": "move", "partitions": names, "to_group": random.choice((1, 2))}
            cluster.call_admin("/v1/operations", {"spec": spec})
            time.sleep(random.random())
            node_ids = random.sample((1, 2, 3), random.choice((1, 1, 3)))
            log_event(f"STEP kill {node_ids} exited={cluster.list_exited_ids()}")
            cluster.kill_nodes(node_ids)
            cluster.start_nodes(node_ids)

    cluster.initialize(3, 2)
    cluster.run_command("config set producer_expiry 1s")
    cluster.create_topic("auth", 4000)
    producers, latest, is_finished = Producers(cluster), [], False
    faults, deadline = start_thread(inject_faults), time.monotonic() + 150
    while time.monotonic() < deadline:
        count = PIPELINE_DEPTH * (5 if len(latest) < PRODUCER_COUNT else 1)
        appends = [
            (id_, random.randrange(PARTITION_COUNT), 0) for id_ in producers.allocate_ids(count)
        ]
        old_indexes = random.sample(range(len(latest)), min(len(latest), 24))
        for index in old_indexes:
            if random.random() < 0.5:
                latest[index] = *latest[index][:2], latest[index][2] + 1
        producers.send_appends(appends + [latest[index] for index in old_indexes])
        latest += appends
    is_finished = True
    faults.join()
    log_event(f"STEP producer_count={len(latest)} error_counts={producers.error_counts}")
    poll_until(cluster.is_healthy, 60)
    check_no_exit(cluster)
    stored = {
        (message.partition(), message.offset()): message.value()
        for message in read_partitions(cluster, "auth", range(PARTITION_COUNT), 30)
        if not message.error()
    }
    expected = {
        (partition, offset): b"%d-%d" % (producer_id, sequence)
        for (producer_id, partition, sequence), offset in producers.offsets.items()
    }
    check_equal(producers.violations[:5], [])
    check_equal(list(stored.items() ^ expected.items())[:5], [])
