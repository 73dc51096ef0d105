"""Leader epochs in a cleaned log."""

import struct
import time

from harness import wire
from harness.drivers import start_java
from harness.librdkafka import create_producer, read_partitions
from harness.promise import check_equal, mark_slow
from harness.support import check_condition, log_event, poll_until

OFFSET_FOR_LEADER_EPOCH = 23
SETTINGS = "--setting max.compaction.lag.ms=1 --setting delete.retention.ms=1"


def append_records(cluster, records, codec="none"):
    settings = {"compression.type": codec, "queue.buffering.max.messages": 1_000_000}
    producer = create_producer(cluster, settings)
    for key, value, headers in records:
        producer.produce("auth", value, key, 0, headers=headers)
    check_condition(producer.flush(60) == 0, f"Appends have failed: {codec=}")


def read_records(cluster):
    messages = read_partitions(cluster, "auth", [0], 30)
    return {m.offset(): (m.key(), m.value(), m.headers()) for m in messages if not m.error()}


@mark_slow
def test_epoch_end_after_recovery(cluster):
    """The recovery loses no record. The last ones before it are superseded, except in a control."""
    cluster.initialize(3, 1)
    cluster.run_command(f"topic create auth --cleanup-policy compact {SETTINGS}")
    append_records(cluster, [(b"%d" % index, b"old", None) for index in range(100)])
    epoch = next(iter(read_partitions(cluster, "auth", [0], 30))).leader_epoch()
    time.sleep(2)
    cluster.kill_nodes([2, 3])
    for group in ("catalog", 1):
        time.sleep(5)
        cluster.recover_group(group)
    cluster.run_command("partition resume --all")
    first_index = 100 if cluster.is_control else 90
    append_records(cluster, [(b"%d" % (first_index + i), b"new", None) for i in range(10)])
    poll_until(lambda: len(read_records(cluster)) == 100, 20, 1)
    log_event(f"record_count={len(read_records(cluster))}")
    with wire.KafkaConnection(cluster.nodes[1]) as connection:
        body = wire.encode_topic("auth", [struct.pack(">iii", 0, -1, epoch)])
        response = connection.call_api(OFFSET_FOR_LEADER_EPOCH, 2, body)
    error_code, _, _, end_offset = struct.unpack_from(">hiiq", response, 18)
    check_condition(not error_code, f"OffsetForLeaderEpoch has failed: {error_code=}")
    result = start_java("EpochConsumer.java", cluster.get_bootstrap(), 100, epoch).read_line()
    check_equal(f"{end_offset=} {result}", "end_offset=100 record_count=10")
