"""The loss of the state directory costs no replica, also beside a damaged segment."""

import time

from harness import wire
from harness.promise import check_equal, check_promise, mark_expected_failure
from harness.support import check_condition, log_event


@mark_expected_failure
def test_lost_marker_and_flipped_bit(cluster):
    """Nodes 1 and 2 lack the file wal-marker, and each has one flipped bit in another segment.

    Node 3 is intact. A control run keeps the markers.
    """
    cluster.initialize(3, 1)
    cluster.create_topic("auth", 3)
    values = wire.create_values("before", 100, 1000)
    acknowledged = [wire.append_values(cluster, partition, values) for partition in (0, 1)]
    # A manifest names the segments only after a checkpoint, which these appends cause.
    cluster.append_megabytes("auth:2", 40)
    time.sleep(10)
    cluster.stop_nodes([1, 2, 3])
    for node_id in (1, 2):
        node = cluster.nodes[node_id]
        path = node.list_segment_files()[node_id - 1]
        content = bytearray(path.read_bytes())
        check_condition(len(content) > 50_000, f"size_bytes={len(content)}")
        content[50_000] ^= 1
        path.write_bytes(content)
        if not cluster.is_control:
            (node.state_directory / "wal-marker").unlink()
    cluster.start_nodes([1, 2, 3])
    appended = wire.append_values(cluster, 0, [b"after"], 30)
    log_event(f"lost_writes={cluster.nodes[1].find_log_lines('lost synced writes')}")
    check_promise(appended, "an append is acknowledged within 30 s", cluster.list_problems())
    lost_counts = [
        wire.count_lost_values(acknowledged[partition], wire.read_values(cluster, partition))
        for partition in (0, 1)
    ]
    check_equal(lost_counts, [0, 0])
