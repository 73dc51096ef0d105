"""A majority loses committed entries and stops, while other nodes keep theirs."""

import itertools
import shutil
import time

from cases import block_snapshots
from cases.restores import restore_nodes
from cases.security import create_basic_headers, start_secure_cluster
from harness import network, users, wire
from harness.file_systems import copy_directory
from harness.promise import check_equal, mark_slow
from harness.support import check_condition, poll_until, wait_until

CATALOG_IDS = [1, 2, 3]
# Takes the version of the topics beyond that of the lost change.
LATER_CHANGE_COUNT = 20
SETTLE_SECONDS = 10


def back_up_catalog_nodes(cluster):
    cluster.stop_nodes(CATALOG_IDS)
    for node in map(cluster.get_node, CATALOG_IDS):
        copy_directory(node.data_directory, node.directory / "backup")
    cluster.add_nodes(CATALOG_IDS)


def recover_stopped_groups(cluster):
    """Checks that the restored catalog has stopped, and recovers it and each stopped group."""
    time.sleep(5)
    check_equal(f"stale={cluster.get_status()['stale']}", "stale=True")
    cluster.recover_group("catalog")
    time.sleep(5)
    for group in cluster.get_status()["groups"]:
        if not group["leader"]:
            cluster.recover_group(group["id"])
    wait_until(
        "the recovery ends", lambda: cluster.call_admin("/v1/recovery").get("running") is False, 60
    )
    cluster.run_command("partition resume --all")


def restore_catalog_in_isolation(cluster, change_catalog):
    """Calls change_catalog after the recovery. A control run has no isolation before that."""
    if not cluster.is_control:
        cluster.cut_links(CATALOG_IDS)
    restore_nodes(cluster, CATALOG_IDS, "state")
    response = cluster.call_admin("/v1/users", users.encode_creation("early"), [1])
    check_equal(f"is_accepted={'unconfirmed_nodes' in response}", "is_accepted=False")
    network.set_rules([])
    recover_stopped_groups(cluster)
    for index in range(LATER_CHANGE_COUNT):
        change_catalog(index)
    time.sleep(SETTLE_SECONDS)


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
    """The catalog loses a size limit, and sets an unlimited size in as many changes."""

    def alter_topic(retention_bytes):
        body = {"name": "auth", "retention_bytes": retention_bytes, "retention_ms": next(ages_ms)}
        cluster.require_admin("/v1/topics/alter", body)

    partition, ages_ms = cluster.create_separate_partition(), itertools.count(86_400_000)
    back_up_catalog_nodes(cluster)
    for _ in range(LATER_CHANGE_COUNT):
        alter_topic(1 << 20)
    restore_catalog_in_isolation(cluster, lambda _: alter_topic(-1))
    # Only a closed segment can expire.
    cluster.append_megabytes(f"auth:{partition}", 70)
    time.sleep(SETTLE_SECONDS)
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
    cluster.start_nodes(member_ids)
    recover_stopped_groups(cluster)
    time.sleep(SETTLE_SECONDS)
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
    time.sleep(2 * SETTLE_SECONDS)
    check_single_owner(cluster, partition)
    recover_stopped_groups(cluster)
    time.sleep(SETTLE_SECONDS)
    # The status is unhealthy for as long as exports exist.
    for node in map(cluster.get_node, CATALOG_IDS):
        for path in node.data_directory.glob("diverged"):
            shutil.move(path, node.directory / "diverged")
    check_equal(
        (poll_until(cluster.is_healthy, 60), wire.read_values(cluster, partition)),
        (True, {0: b"first", 1: b"destination"}),
    )


@mark_slow
def test_two_owners_in_isolation(cluster):
    """The catalog and group 1 lose a move to group 2, and cannot reach that group."""
    partition = move_after_backups(cluster)
    cluster.cut_links(CATALOG_IDS)
    restore_nodes(cluster, CATALOG_IDS, "state")
    check_single_owner(cluster, partition)


@mark_slow
def test_two_owners_after_restart(cluster):
    """The restored source restarts while group 2 has no leader. A control run has no restart."""
    cluster.create_separate_partition()
    partition = cluster.find_partition("auth", 1)
    check_condition(wire.append_values(cluster, partition, [b"first"]), "The first append failed")
    back_up_catalog_nodes(cluster)
    cluster.run_command(f"move auth:{partition} --to-group 2 --wait")
    at_destination = wire.append_values(cluster, partition, wire.create_values("destination", 50))
    check_condition(at_destination, "Group 2 acknowledges no append")
    restore_nodes(cluster, CATALOG_IDS, "state")
    time.sleep(3)
    cluster.stop_nodes([5, 6])
    if not cluster.is_control:
        cluster.stop_nodes(CATALOG_IDS)
        cluster.start_nodes(CATALOG_IDS)
    check_offsets_not_reused(cluster, partition, at_destination)


@mark_slow
def test_export_of_confirmed_second_owner(cluster):
    """The catalog and group 1 lose a move, and an operator confirms their restored disks."""
    partition = move_after_backups(cluster)
    at_destination = wire.append_values(cluster, partition, [b"destination"], node_ids=[4, 5, 6])
    check_condition(at_destination, "Group 2 acknowledges no append")
    cluster.cut_links(CATALOG_IDS)
    # Otherwise the markers in /dev/shm prove the rollback, and the confirmation is refused.
    for node in map(cluster.get_node, CATALOG_IDS):
        node.change_boot_id()
    restore_nodes(cluster, CATALOG_IDS, "state")
    cluster.run_command("node confirm-disk 1 2 3 --yes", node_ids=[1])
    value = b"append-of-second-owner"
    at_source = wire.append_values(cluster, partition, [value], 20, CATALOG_IDS)
    check_condition(at_source or cluster.is_control, "Group 1 acknowledges no append")
    network.set_rules([])
    time.sleep(SETTLE_SECONDS)
    recover_stopped_groups(cluster)

    def count_exports():
        nodes = map(cluster.get_node, CATALOG_IDS)
        return sum(node.count_stored_values(value, "diverged/**/*.*") for node in nodes)

    is_exported = cluster.is_control or bool(poll_until(count_exports, 60))
    check_equal(
        (is_exported, wire.read_values(cluster, partition)),
        (True, {0: b"first", 1: b"destination"}),
    )


@mark_slow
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
