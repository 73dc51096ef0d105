"""The client library reports no outdated partition count."""

import contextlib
import time

from harness import wire
from harness.drivers import start_client_library
from harness.promise import check_equal
from harness.support import start_thread


def list_topics_repeatedly(node):
    while True:
        with contextlib.suppress(OSError):
            wire.list_topics(node)
        time.sleep(0.05)


def test_partition_count_after_refused_metadata(cluster):
    """Node 3 is cut off from its peers during `topic extend`, except in a control."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth", 2)
    client = start_client_library("PartitionCounter.java", cluster.get_bootstrap())

    def count_partitions():
        client.write_line()
        return client.read_line()

    check_equal(count_partitions(), "2")
    if not cluster.is_control:
        cluster.cut_links([3])
    # Behind another client's timed-out refresh, node 3 refuses at once instead of after 250 ms.
    start_thread(list_topics_repeatedly, cluster.nodes[3])
    time.sleep(5)
    counts = []
    # The client asks the three nodes in turn, and keeps the highest count that it has seen.
    for partition_count in range(3, 9):
        cluster.run_command(f"topic extend auth --partitions {partition_count}", node_ids=[1, 2])
        counts.append(count_partitions())
    check_equal(counts, [str(partition_count) for partition_count in range(3, 9)])
