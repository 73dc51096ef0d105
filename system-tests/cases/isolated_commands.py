"""A command for an isolated copy of a cluster does not change the original."""

import time

from harness import wire
from harness.backups import create_backup, get_target
from harness.file_systems import copy_directory
from harness.promise import check_equal
from harness.support import check_condition

ORIGINAL_IDS = [1, 2, 3, 4]
COPY_IDS = [11, 12, 13, 14]


def create_original(cluster):
    cluster.initialize(4, 1)
    cluster.create_topic("auth")
    wire.append_values(cluster, 0, [b"first"])


def start_copy(cluster):
    """Starts copies of the data directories on other machines, as docs/recovery.md describes.

    Their catalog waits for its recovery, which only a control run performs.
    """
    cluster.seed_ids = COPY_IDS
    for original_id, copy_id in zip(ORIGINAL_IDS, COPY_IDS, strict=True):
        copy = cluster.get_node(copy_id)
        copy_directory(cluster.nodes[original_id].data_directory, copy.data_directory)
        copy.flags["node-id"] = original_id
        copy.change_boot_id()
    cluster.start_nodes(COPY_IDS)
    time.sleep(5)
    check_condition(cluster.nodes[11].find_log_lines("isolated copy"), "The copy is not isolated")
    if cluster.is_control:
        for group in ("catalog", 1):
            cluster.recover_group(group, COPY_IDS)
            time.sleep(5)


def test_retirement(cluster):
    create_original(cluster)
    start_copy(cluster)
    cluster.try_command("node retire 3 --wait --yes", node_ids=COPY_IDS[:1])
    nodes = cluster.require_admin("/v1/status", node_id=1)["nodes"]
    states = [node["state"] for node in nodes]
    check_equal(f"original={states}", f"original={4 * ['up']}")


def test_restore(cluster):
    """The topic was deleted from the original, and is restored into the copy."""
    create_original(cluster)
    create_backup(cluster)
    cluster.run_command("topic delete auth --yes")
    time.sleep(2)
    start_copy(cluster)
    cluster.try_command(f"restore {get_target(cluster)}", node_ids=COPY_IDS[:1])
    topics = cluster.require_admin("/v1/topics", node_id=1)["topics"]
    check_equal(f"original={[topic['name'] for topic in topics]}", "original=[]")
