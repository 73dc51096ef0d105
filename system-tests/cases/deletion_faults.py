"""DeleteRecords under load, while partitions move and nodes fail."""

import contextlib
import random
import struct
import threading
import time

from cases.migration_faults import PARTITIONS, inject_fault, submit_move
from harness import wire
from harness.librdkafka import FAILOVER_SETTINGS, RecordingProducer, read_partitions
from harness.promise import check_equal, check_no_exit, check_promise, mark_slow
from harness.support import log_event, start_thread

DELETE_RECORDS, OFFSET_OUT_OF_RANGE = 21, 1


def list_start_offset(connection, index):
    """Returns None after an error."""
    body = struct.pack(">i", -1) + wire.encode_topic("auth", [struct.pack(">iq", index, -2)])
    response = connection.call_api(wire.LIST_OFFSETS, 1, body)
    error_code, _, offset = struct.unpack_from(">hqq", response, 18)
    return None if error_code else offset


class RecordDeleter:
    """Deletes at random nodes, and checks each start offset against the earlier results."""

    def __init__(self, cluster):
        self._nodes = list(cluster.nodes.values())
        self._stop_requested = threading.Event()
        self._end_offsets = dict.fromkeys(PARTITIONS, 0)
        self.start_offsets = dict.fromkeys(PARTITIONS, 0)
        self.requested_offsets = dict.fromkeys(PARTITIONS, 0)
        self.violations, self.deletion_count = [], 0
        self._thread = start_thread(self._run_deletions)

    def _record_start_offset(self, index, offset, min_offset):
        if not min_offset <= offset <= self.requested_offsets[index]:
            self.violations.append(
                f"partition={index} start_offset={offset} {min_offset=}"
                f" requested_offset={self.requested_offsets[index]}"
            )
        self.start_offsets[index] = offset

    def _delete_records(self, connection, index):
        if (start_offset := list_start_offset(connection, index)) is not None:
            self._record_start_offset(index, start_offset, self.start_offsets[index])
        end_offset = connection.get_end_offset("auth", index) or self._end_offsets[index]
        self._end_offsets[index] = end_offset
        # Partition 0 is emptied. The others keep up to 30 records, or half of their records.
        kept_count = [0, random.randrange(30), random.randrange(30), end_offset // 2][index]
        offset = max(0, end_offset - kept_count)
        self.requested_offsets[index] = max(offset, self.requested_offsets[index])
        body = wire.encode_topic("auth", [struct.pack(">iq", index, offset)])
        response = connection.call_api(DELETE_RECORDS, 0, body + struct.pack(">i", 1000))
        start_offset, error_code = struct.unpack_from(">qh", response, 22)
        if error_code == OFFSET_OUT_OF_RANGE:
            self.violations.append(f"partition={index} {offset=} is out of range")
        elif not error_code:
            self.deletion_count += 1
            self._record_start_offset(index, start_offset, max(offset, self.start_offsets[index]))

    def _run_deletions(self):
        while not self._stop_requested.wait(0.005):
            with (
                contextlib.suppress(OSError),
                wire.KafkaConnection(random.choice(self._nodes), 0.5) as connection,
            ):
                self._delete_records(connection, random.choice(PARTITIONS))

    def stop_deletions(self):
        self._stop_requested.set()
        self._thread.join()


@mark_slow
def test_deletions_in_moves_and_faults(cluster, create_arguments):
    arguments = create_arguments(seed=1, seconds=100)
    generator = random.Random(arguments.seed)
    cluster.initialize(3, 3)
    cluster.run_command("topic create auth --partitions 4 --setting segment.bytes=1048576")
    producer = RecordingProducer(cluster, "auth", PARTITIONS, 2000, settings=FAILOVER_SETTINGS)
    producer.start_load(600)
    deleter, start_time = RecordDeleter(cluster), time.monotonic()
    while time.monotonic() < start_time + arguments.seconds:
        operation_id = submit_move(cluster, generator.randint(1, 3))
        time.sleep(generator.uniform(0, 0.5))
        if generator.random() < 0.6 and not cluster.is_control:
            nodes = generator.sample(list(cluster.nodes.values()), 2)
            inject_fault(cluster, generator.choice(["kill", "pause", "cut_node"]), *nodes)
        operation = cluster.wait_for_operation(operation_id, 60)
        check_promise(operation["state"] == "succeeded", "the move succeeds", operation["state"])
        cluster.wait_until_healthy()
        check_no_exit(cluster)
    deleter.stop_deletions()
    producer.stop_load()
    log_event(f"deletion_count={deleter.deletion_count} start_offsets={deleter.start_offsets}")
    check_equal(deleter.violations[:5], [])
    check_promise(deleter.deletion_count > 100, "over 100 deletions", deleter.deletion_count)
    check_equal(f"acknowledged={len(producer.positions)}", f"acknowledged={producer._sent_count}")
    numbers = {
        (message.partition(), message.offset()): int(message.value()[8:20])
        for message in read_partitions(cluster, "auth", PARTITIONS, 30)
        if not message.error()
    }
    # Without a duplicate, record N has the offset N // 4.
    check_equal([key for key, number in numbers.items() if divmod(number, 4) != key[::-1]][:5], [])
    positions = [divmod(number, 4)[::-1] for number in producer.positions]
    kept = {key for key in positions if key[1] >= deleter.requested_offsets[key[0]]}
    check_equal(f"lost_count={len(kept - numbers.keys())}", "lost_count=0")
    check_equal([key for key in numbers if key[1] < deleter.start_offsets[key[0]]][:5], [])
