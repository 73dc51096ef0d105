"""Two voters of one group restore each other's missing segments."""

from harness.librdkafka import RecordingProducer
from harness.promise import check_equal, check_no_exit, mark_slow
from harness.support import check_condition, poll_until

PARTITIONS = range(4)
RECORD_COUNT = 2000


@mark_slow
def test_repair_after_stop_of_leader_beside_down_voter(cluster):
    """A follower and then the leader stop under load. A control run deletes no segment."""
    cluster.initialize(3, 1)
    cluster.add_nodes([4])
    cluster.create_topic("auth", len(PARTITIONS))
    producer = RecordingProducer(cluster, "auth", PARTITIONS, 1000).append_records(RECORD_COUNT)
    voter_ids = cluster.get_group()["voters"]
    nodes = [cluster.list_followers()[0], cluster.get_leader()]
    producer.start_load(100)
    sizes_by_path = {}
    for index, node in enumerate(nodes):
        cluster.stop_nodes([node.node_id])
        paths = node.list_segment_files()
        check_condition(len(paths) == len(PARTITIONS), f"Unexpected segments: {paths=}")
        for path in [] if cluster.is_control else paths[index::2]:
            sizes_by_path[path] = len(path.read_bytes().rstrip(b"\0"))
            path.unlink()
    cluster.start_nodes([node.node_id for node in nodes])

    def list_unrepaired_paths():
        return [
            path
            for path, size in sizes_by_path.items()
            if not path.exists() or path.stat().st_size < size
        ]

    poll_until(lambda: not list_unrepaired_paths() and cluster.is_healthy(), 90)
    check_equal((list_unrepaired_paths(), cluster.get_group()["voters"]), ([], voter_ids))
    for node in nodes:
        report = cluster.run_command(f"node scrub {node.node_id} --wait")
        check_equal(" 0 damaged" in report, True)
    check_equal(producer.stop_load().find_violations(), [])
    check_no_exit(cluster)
