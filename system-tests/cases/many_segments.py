"""The topic settings that make segments small do not exhaust a node's heap."""

import time

from harness.librdkafka import create_producer
from harness.promise import check_equal, check_no_exit, check_promise, mark_slow
from harness.support import log_event

HEAP_MB = 128
PARTITION_COUNT = 4000
ROUND_COUNT = 14
MAX_SEGMENT_COUNT = (HEAP_MB << 20) // 4096


@mark_slow
def test_small_segments_beyond_heap_limit(cluster):
    """Each round appends to every partition, and waits for the closures. A control has none."""
    cluster.heap_mb = HEAP_MB
    cluster.initialize(3, 1)
    settings = {} if cluster.is_control else {"segment.bytes": "14"}
    body = {"names": ["auth"], "partition_count": PARTITION_COUNT, "settings": settings}
    cluster.require_admin("/v1/topics", body)
    producer, errors = create_producer(cluster), []
    for _ in range(ROUND_COUNT):
        for index in range(PARTITION_COUNT):
            producer.produce(
                "auth", b"value", partition=index, on_delivery=lambda error, _: errors.append(error)
            )
        producer.flush(60)
        time.sleep(7)
    time.sleep(10)
    segment_count = len(cluster.get_leader().list_segment_files())
    log_event(f"{segment_count=}")
    check_no_exit(cluster)
    check_equal(errors.count(None), ROUND_COUNT * PARTITION_COUNT)
    # Each partition can open one more segment after the last closures.
    max_count = MAX_SEGMENT_COUNT + PARTITION_COUNT
    check_promise(segment_count <= max_count, f"segment_count<={max_count}", f"{segment_count=}")
