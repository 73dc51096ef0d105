"""A node that has started does not exit when another program fills /dev/shm."""

import contextlib
import time

from harness import wire
from harness.network import run_command
from harness.promise import check_equal
from harness.support import log_event


def mount_shared_memory(node):
    """Gives the node a /dev/shm of 1 MiB, and returns its path outside the node's namespace."""
    directory = node.log_path.with_name(f"shm-{node.node_id}")
    directory.mkdir()
    run_command("mount", "-t", "tmpfs", "-o", "size=1M", "tmpfs", directory)
    script = 'mount --bind "$0" /dev/shm && exec "$@"'
    node.command_prefix = ["unshare", "--mount", "sh", "-c", script, directory]
    return directory


def test_growth_with_full_shared_memory(cluster):
    """A new group gives each node a replica. In a control run, /dev/shm has free space."""
    directories = [mount_shared_memory(cluster.get_node(node_id)) for node_id in (1, 2, 3)]
    cluster.initialize(3, 1)
    cluster.create_topic("auth", 2)
    wire.append_values(cluster, 0, [b"first"])
    for directory in [] if cluster.is_control else directories:
        with contextlib.suppress(OSError):
            (directory / "padding").write_bytes(bytes(1 << 20))
    cluster.try_command("resize --groups 2 --yes")
    time.sleep(8)
    exited_ids = cluster.list_exited_ids()
    log_event(f"before the restart: {exited_ids=}")
    for node_id in exited_ids:
        cluster.start_node(node_id)
    time.sleep(12 if exited_ids else 0)
    log_event(f"after the restart: exited_ids={cluster.list_exited_ids()}")
    check_equal(f"{exited_ids=}", "exited_ids=[]")
