"""A majority loses committed entries and continues by itself, while other nodes keep theirs."""

import itertools
import shutil
import time

from cases import block_snapshots
from cases.restores import restore_nodes
from cases.security import create_basic_headers, start_secure_cluster
from harness import network, users, wire
from harness.file_systems import copy_directory
from harness.promise import check_equal, mark_expected_failure, mark_slow
from harness.support import check_condition, poll_until, wait_until

CATALOG_IDS = [1, 2, 3]
# Takes the version of the topics beyond that of the lost change.
LATER_CHANGE_COUNT = 20
MERGE_SECONDS = 10


def back_up_catalog_nodes(cluster):
    cluster.stop_nodes(CATALOG_IDS)
    for node in map(cluster.get_node, CATALOG_IDS):
        copy_directory(node.data_directory, node.directory / "backup")
    cluster.add_nodes(CATALOG_IDS)


def restore_catalog_in_isolation(cluster, change_catalog):
    """Calls change_catalog before the catalog reaches another node, or in a control run after."""

    def restore_links():
        network.set_rules([])
        cluster.wait_until_healthy()
        time.sleep(MERGE_SECONDS)

    cluster.cut_links(CATALOG_IDS)
    restore_nodes(cluster, CATALOG_IDS, "state")
    wait_until("the catalog answers", lambda: "topics" in cluster.call_admin("/v1/topics"), 60)
    if cluster.is_control:
        restore_links()
    for index in range(LATER_CHANGE_COUNT):
        change_catalog(index)
    restore_links()


@mark_slow
def test_retention_after_isolated_change(cluster):
    """The catalog loses the removal of a size limit, and then changes another topic."""
    partition = cluster.create_separate_partition()
    cluster.create_topic("other")
    cluster.run_command("topic alter auth --retention-bytes 1M --yes")
    back_up_catalog_nodes(cluster)
    cluster.run_command("topic alter auth --retention-bytes unlimited --yes")
    # Only a closed segment can expire.
    cluster.append_megabytes(f"auth:{partition}", 70)
    restore_catalog_in_isolation(
        cluster,
        lambda index: cluster.run_command(f"topic alter other --retention {index + 1}d --yes"),
    )
    start_offset = cluster.list_partitions("auth")[partition]["start_offset"]
    check_condition(start_offset is not None, "The partition has no leader")
    check_equal(f"{start_offset=}", "start_offset=0")


@mark_slow
def test_lost_retention_with_equal_version(cluster):
    """The catalog loses a size limit, and sets an unlimited size at the same index.

    A control run makes one more change.
    """

    def alter_topic(retention_bytes):
        """Returns the version of the topics, which follows the header and version of the file."""
        body = {"name": "auth", "retention_bytes": retention_bytes, "retention_ms": next(ages_ms)}
        cluster.require_admin("/v1/topics/alter", body)
        time.sleep(0.5)
        return int.from_bytes((cluster.nodes[1].data_directory / "topology").read_bytes()[32:40])

    partition, ages_ms = cluster.create_separate_partition(), itertools.count(86_400_000)
    back_up_catalog_nodes(cluster)
    lost_version = max(alter_topic(1 << 20) for _ in range(LATER_CHANGE_COUNT))
    cluster.cut_links(CATALOG_IDS)
    restore_nodes(cluster, CATALOG_IDS, "state")
    wait_until("the catalog answers", lambda: "topics" in cluster.call_admin("/v1/topics"), 60)
    while (version := alter_topic(-1)) < lost_version:
        pass
    check_condition(version == lost_version, f"{version=} {lost_version=}")
    if cluster.is_control:
        alter_topic(-1)
    network.set_rules([])
    cluster.wait_until_healthy()
    # Only a closed segment can expire.
    cluster.append_megabytes(f"auth:{partition}", 70)
    time.sleep(MERGE_SECONDS)
    topic = cluster.require_admin("/v1/topics/auth")
    start_offset = topic["partitions"][partition]["start_offset"]
    check_condition(topic["retention_bytes"] == -1 and start_offset is not None, f"{topic=}")
    check_equal(f"{start_offset=}", "start_offset=0")


@mark_slow
def test_deleted_user_after_isolated_change(cluster):
    """The catalog loses the deletion of a user, and then creates others."""

    def get_http_status():
        return node.call_admin("/metrics", None, 30, cluster.create_tls_context(), headers)[0]

    start_secure_cluster(cluster, 4)
    node, password = cluster.nodes[4], "correct-horse-battery"
    headers = create_basic_headers("former", password)
    cluster.require_admin("/v1/users", users.encode_creation("former", "operator", password))
    wait_until("node 4 accepts the user", lambda: get_http_status() == 200, 30)
    back_up_catalog_nodes(cluster)
    cluster.require_admin("/v1/users", {"change": {"type": "delete_user", "user": "former"}})
    wait_until("node 4 refuses the user", lambda: get_http_status() == 401, 30)
    restore_catalog_in_isolation(
        cluster,
        lambda index: cluster.require_admin("/v1/users", users.encode_creation(f"later-{index}")),
    )
    http_status = get_http_status()
    check_condition(http_status in (200, 401), f"{http_status=}")
    check_equal(f"{http_status=}", "http_status=401")


@mark_slow
@mark_expected_failure
def test_reissued_operation_id(cluster):
    """The catalog loses an operation, and then accepts others."""

    def run_operation():
        operation_id = cluster.submit_operation(type="rebalance")
        cluster.wait_for_operation(operation_id, 1)
        return operation_id

    cluster.create_separate_partition()
    back_up_catalog_nodes(cluster)
    lost_id, later_ids = run_operation(), []
    restore_catalog_in_isolation(cluster, lambda _: later_ids.append(run_operation()))
    check_equal(f"reissue_count={later_ids.count(lost_id)}", "reissue_count=0")


@mark_slow
@mark_expected_failure
def test_partition_without_topic(cluster):
    """The catalog loses a topic's creation, and the nodes of group 2 lose their file topology.

    A control run keeps those files.
    """
    member_ids = [4, 5, 6]
    cluster.initialize(6, 2)
    back_up_catalog_nodes(cluster)
    cluster.create_topic("auth", 2)
    partition = cluster.find_partition("auth", 2)
    acknowledged = wire.append_values(cluster, partition, wire.create_values("payment", 100))
    check_condition(acknowledged, "The append was not acknowledged")
    cluster.stop_nodes(member_ids)
    for node_id in [] if cluster.is_control else member_ids:
        (cluster.nodes[node_id].data_directory / "topology").unlink()
    restore_nodes(cluster, CATALOG_IDS, "state")
    cluster.add_nodes(member_ids)
    time.sleep(MERGE_SECONDS)
    names = [topic["name"] for topic in cluster.require_admin("/v1/topics")["topics"]]
    check_equal(f"record_count={sum(map(cluster.count_records, names))}", "record_count=100")


def move_after_backups(cluster):
    """Returns a partition that has left group 1. In a control run the backups have that move."""
    cluster.create_separate_partition()
    partition = cluster.find_partition("auth", 1)
    check_condition(wire.append_values(cluster, partition, [b"first"]), "The first append failed")
    if not cluster.is_control:
        back_up_catalog_nodes(cluster)
    cluster.run_command(f"move auth:{partition} --to-group 2 --wait")
    if cluster.is_control:
        back_up_catalog_nodes(cluster)
    return partition


def check_single_owner(cluster, partition):
    at_destination = wire.append_values(cluster, partition, [b"destination"], node_ids=[4, 5, 6])
    check_condition(at_destination, "Group 2 acknowledges no append")
    check_offsets_not_reused(cluster, partition, at_destination)


def check_offsets_not_reused(cluster, partition, at_destination):
    at_source = wire.append_values(cluster, partition, [b"source"], 10, CATALOG_IDS)
    reused_offsets = sorted(at_source.keys() & at_destination.keys())
    check_equal(f"{reused_offsets=}", "reused_offsets=[]")


@mark_slow
def test_two_owners(cluster):
    """The catalog and group 1 lose a move to group 2."""
    partition = move_after_backups(cluster)
    restore_nodes(cluster, CATALOG_IDS, "state")
    time.sleep(2 * MERGE_SECONDS)
    check_single_owner(cluster, partition)
    if "group recover 1" in cluster.try_command("status --problems").stdout:
        cluster.recover_group(1)
        cluster.run_command("partition resume --all")
        # The status is unhealthy for as long as the exports exist.
        for node in map(cluster.get_node, CATALOG_IDS):
            shutil.move(node.data_directory / "diverged", node.directory / "diverged")
    check_equal(
        (poll_until(cluster.is_healthy, 60), wire.read_values(cluster, partition)),
        (True, {0: b"first", 1: b"destination"}),
    )


@mark_slow
@mark_expected_failure
def test_two_owners_in_isolation(cluster):
    """The catalog and group 1 lose a move to group 2, and cannot reach that group."""
    partition = move_after_backups(cluster)
    cluster.cut_links(CATALOG_IDS)
    restore_nodes(cluster, CATALOG_IDS, "state")
    check_single_owner(cluster, partition)


@mark_slow
def test_two_owners_after_restart(cluster):
    """The closed source restarts while group 2 has no leader. A control run has no restart."""
    cluster.create_separate_partition()
    partition = cluster.find_partition("auth", 1)
    check_condition(wire.append_values(cluster, partition, [b"first"]), "The first append failed")
    back_up_catalog_nodes(cluster)
    cluster.run_command(f"move auth:{partition} --to-group 2 --wait")
    at_destination = wire.append_values(cluster, partition, wire.create_values("destination", 50))
    check_condition(at_destination, "Group 2 acknowledges no append")
    restore_nodes(cluster, CATALOG_IDS, "state")
    message = "Closing the replica of a former member"
    check_condition(
        poll_until(lambda: cluster.nodes[1].find_log_lines(message), 40),
        "Node 1 did not close its replica of group 1",
    )
    time.sleep(3)
    cluster.stop_nodes([5, 6])
    if not cluster.is_control:
        cluster.stop_nodes(CATALOG_IDS)
        cluster.start_nodes(CATALOG_IDS)
    check_offsets_not_reused(cluster, partition, at_destination)


@mark_slow
@mark_expected_failure
def test_divergence_before_recorded_commit(cluster):
    """Node 2 loses an append, and node 1 is killed before it has recorded that commit.

    A control run kills it 0.5 s later.
    """
    acknowledged = block_snapshots.roll_back_idle_voter(cluster, 0.5 if cluster.is_control else 0)
    wire.append_values(cluster, 0, wire.create_values("after-rollback", 20), 15)
    cluster.start_nodes([1])
    is_reported = bool(poll_until(lambda: cluster.count_problems("replica_diverged"), 20))
    stored = wire.read_values(cluster, 0)
    check_condition(stored, "The partition is unreadable")
    unreported_count = 0 if is_reported else wire.count_lost_values(acknowledged, stored)
    check_equal(f"{unreported_count=}", "unreported_count=0")
