"""Scans of a compacted topic yield its state, while partitions move and nodes fail."""

import hashlib
import itertools
import random
import threading
import time

from cases.migration_faults import PARTITIONS, inject_fault, submit_move
from harness.backups import create_backup, replace_cluster, restore_backup
from harness.librdkafka import FAILOVER_SETTINGS, create_producer, read_partitions
from harness.promise import check_equal, check_no_exit, check_promise, mark_slow
from harness.support import log_event, start_thread

TOMBSTONE_SECONDS = 15
TOPIC_SETTINGS = {
    "cleanup.policy": "compact",
    "segment.ms": 1000,
    "segment.bytes": 1 << 20,
    "min.compaction.lag.ms": 8000,
    "min.cleanable.dirty.ratio": 0.01,
    "delete.retention.ms": 1000 * TOMBSTONE_SECONDS,
}
CODECS = ["none", "gzip", "zstd", "lz4"]


def create_record(partition, offset):
    """Returns the key and the value. The range of keys shifts, so old ones stay unchanged."""
    digest = hashlib.shake_128(b"%d %d" % (partition, offset)).digest(600)
    return b"%d" % (offset // 40 + digest[0] % 60), None if digest[1] < 80 else digest


def find_scan_errors(cluster, partition):
    """Returns the errors, and the number of removed records. Tombstones expire in a slow scan."""
    start_time, state, offsets, errors = time.monotonic(), {}, [], []
    for message in read_partitions(cluster, "auth", [partition], 30):
        if message.error():
            break
        offsets.append(message.offset())
        state[message.key()] = message.value()
        if (message.key(), message.value()) != create_record(partition, message.offset()):
            errors.append(f"changed record at {partition}:{message.offset()}")
    else:
        return [f"partition {partition} cannot be read to its end"], 0
    end_offset = offsets[-1] + 1 if offsets else 0
    expected = dict(create_record(partition, offset) for offset in range(end_offset))
    if offsets != sorted(set(offsets)):
        errors.append(f"partition {partition} repeats offsets")
    wrong_keys = [key for key, value in expected.items() if state.get(key) != value]
    if wrong_keys and time.monotonic() - start_time < TOMBSTONE_SECONDS:
        errors.append(f"{partition=} {end_offset=} wrong_keys={wrong_keys[:5]}")
    return errors, end_offset - len(offsets)


def produce_records(cluster, partition, stop_requested, errors):
    def check_delivery(error, message):
        if error:
            errors.append(f"{partition=} {error}")

    settings = FAILOVER_SETTINGS | {"compression.type": CODECS[partition], "linger.ms": 30}
    producer = create_producer(cluster, settings)
    for offset in itertools.count():
        key, value = create_record(partition, offset)
        producer.produce("auth", value, key, partition, on_delivery=check_delivery)
        producer.poll(0)
        if stop_requested.wait(0.003):
            break
    if unsent_count := producer.flush(30):
        errors.append(f"{partition=} {unsent_count=}")


def run_round(cluster, generator, replacement_percent):
    if generator.randrange(100) < replacement_percent:
        old_id, new_id = generator.choice(cluster.list_running_ids()), max(cluster.nodes) + 1
        cluster.seed_ids = cluster.list_running_ids()
        cluster.add_nodes([new_id])
        operation_id = cluster.submit_operation(type="replace_node", node=old_id, with_node=new_id)
    else:
        old_id, operation_id = None, submit_move(cluster, generator.randint(1, 3))
    time.sleep(generator.uniform(0, 1))
    if not cluster.is_control:
        nodes = [cluster.nodes[each] for each in generator.sample(cluster.list_running_ids(), 2)]
        inject_fault(cluster, generator.choice(["kill", "pause", "cut_link"]), *nodes)
    operation = cluster.wait_for_operation(operation_id, 90)
    check_promise(operation["state"] == "succeeded", "the operation succeeds", operation["state"])
    cluster.kill_nodes([old_id] if old_id else [])
    cluster.wait_until_healthy()
    check_no_exit(cluster)
    time.sleep(generator.uniform(2, 7))


@mark_slow
def test_scans_in_operations_and_faults(cluster, create_arguments):
    arguments = create_arguments(seed=1, seconds=150, replacement_percent=25)
    generator, stop_requested, errors = random.Random(arguments.seed), threading.Event(), []
    cluster.initialize(3, 3)
    flags = " ".join(f"--setting {name}={value}" for name, value in TOPIC_SETTINGS.items())
    cluster.run_command(f"topic create auth --partitions {len(PARTITIONS)} {flags}")

    def scan_partitions():
        while not stop_requested.is_set():
            errors.extend(find_scan_errors(cluster, random.choice(PARTITIONS))[0])

    threads = [start_thread(scan_partitions)] + [
        start_thread(lambda index=index: produce_records(cluster, index, stop_requested, errors))
        for index in PARTITIONS
    ]
    deadline = time.monotonic() + arguments.seconds
    while time.monotonic() < deadline and not errors:
        run_round(cluster, generator, arguments.replacement_percent)
    create_backup(cluster)
    stop_requested.set()
    for thread in threads:
        thread.join()
    check_equal(errors[:5], [])
    for is_restored in (False, True):
        if is_restored:
            cluster.seed_ids = [1, 2, 3]
            replace_cluster(cluster, 3, 1)
            restore_backup(cluster)
        for index in PARTITIONS:
            scan_errors, removed_count = find_scan_errors(cluster, index)
            log_event(f"partition={index} {is_restored=} {removed_count=}")
            check_equal(scan_errors[:5], [])
            check_promise(removed_count > 0, "removed records", removed_count)
