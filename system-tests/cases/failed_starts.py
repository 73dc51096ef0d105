"""A node that release 0.2 cannot start any more starts with this release, with all its records."""

from cases import restarts
from harness import releases
from harness.librdkafka import read_partitions
from harness.promise import check_equal, check_no_exit, mark_slow
from harness.support import LAUNCHER, check_condition, log_event, poll_until


def upgrade_after_failed_start(cluster, error_text):
    """Stops all nodes, and starts them with this release on the same heap."""
    failed_ids = cluster.list_exited_ids()
    has_failed = any(cluster.nodes[node_id].find_log_lines(error_text) for node_id in failed_ids)
    check_condition(has_failed or cluster.is_control, f"No start has failed with '{error_text}'")
    log_event(f"release 0.2 cannot start nodes {failed_ids}")
    cluster.kill_nodes([1, 2, 3])
    for node in cluster.nodes.values():
        node.launcher_command = [LAUNCHER]
    restarts.check_start(cluster, [1, 2, 3], 90)
    releases.check_format_version(cluster, 3)


def check_records(cluster, producers):
    for producer in producers:
        check_equal(producer.append_records(1).find_violations(), [])
    for node_id in cluster.nodes:
        check_equal(cluster.try_command(f"node scrub {node_id} --wait").returncode, 0)
    check_no_exit(cluster)


def start_all_nodes(cluster):
    for node in [cluster.start_node(node_id) for node_id in (1, 2, 3)]:
        node.wait_until_live_or_exited()
    poll_until(lambda: cluster.list_exited_ids() or cluster.is_healthy(), 60)


@mark_slow
def test_wal_header_in_record(cluster):
    releases.select_previous_release(cluster, [1, 2, 3], format_version=2)
    value = restarts.append_wal_headers(cluster, 20)
    producer = restarts.restart_between_appends(cluster)
    cluster.stop_nodes([1, 2, 3])
    start_all_nodes(cluster)
    upgrade_after_failed_start(cluster, "has format version 99")
    check_records(cluster, [producer])
    messages = read_partitions(cluster, "documents", [0], 30)
    check_equal(sum(message.value() == value for message in messages), 20)


@mark_slow
def test_replay_of_large_records(cluster):
    releases.select_previous_release(cluster, [1, 2, 3], format_version=2)
    producers = restarts.kill_nodes_with_long_wal(cluster, "100G")
    start_all_nodes(cluster)
    upgrade_after_failed_start(cluster, "OutOfMemoryError")
    check_records(cluster, producers)
