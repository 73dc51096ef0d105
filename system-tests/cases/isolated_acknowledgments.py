"""librdkafka at its defaults gets an offset for each append across a leader's isolation."""

import time

from harness import network
from harness.librdkafka import RecordingProducer
from harness.promise import check_equal, mark_slow
from harness.support import log_event

PRODUCER_COUNT = 12
ROUND_COUNT = 4
ISOLATION_SECONDS = 5


@mark_slow
def test_offsets_after_isolation(cluster):
    """No request times out in the client. A control run isolates no node."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth", 2)
    producers = [
        RecordingProducer(cluster, "auth", range(2)).start_load(60) for _ in range(PRODUCER_COUNT)
    ]
    for _ in range(0 if cluster.is_control else ROUND_COUNT):
        leader_id = cluster.get_leader().node_id
        other_ids = [node_id for node_id in cluster.nodes if node_id != leader_id]
        cluster.cut_links([leader_id], [*other_ids, network.CLIENT_ID])
        time.sleep(ISOLATION_SECONDS)
        network.set_rules([])
        time.sleep(14)
    for producer in producers:
        producer.stop_load()
    offsets = [offset for producer in producers for _, offset in producer.positions.values()]
    log_event(f"acknowledged_count={len(offsets)}")
    check_equal(sum(offset in (None, -1001) for offset in offsets), 0)
