"""A node of this release that joins a cluster of release 0.4 keeps its format version."""

from harness.librdkafka import RecordingProducer
from harness.promise import check_equal, check_no_exit
from harness.releases import check_format_version, select_previous_release, upgrade_nodes


def test_rollback_of_joined_node(cluster):
    """Node 4 joins, replaces node 3, and is then rolled back with node 1."""
    select_previous_release(cluster, [1, 2, 3], 4)
    cluster.initialize(3, 1)
    cluster.create_topic("auth", 2)
    producer = RecordingProducer(cluster, "auth", [0, 1]).start_load(50)
    upgrade_nodes(cluster, [1])
    cluster.add_nodes([4])
    cluster.run_command("node replace 3 --with 4 --yes --wait")
    check_format_version(cluster, 4)
    select_previous_release(cluster, [1, 4], 4)
    for node_id in (4, 1):
        cluster.stop_nodes([node_id])
        cluster.start_nodes([node_id])
        cluster.stop_nodes([3])
        cluster.wait_until_healthy()
    check_no_exit(cluster)
    check_equal(producer.stop_load().find_violations(), [])
