"""The backup target of a case, and the new cluster that it is restored into."""

import json
import signal

from harness.promise import check_promise
from harness.support import check_condition, wait_until


def get_target(cluster):
    return cluster.directory / "target"


def create_backup(cluster):
    return json.loads(cluster.run_command(f"backup {get_target(cluster)} --json"))


def restore_backup(cluster, flags=""):
    return json.loads(cluster.run_command(f"restore {get_target(cluster)} --json {flags}"))


def replace_cluster(cluster, node_count, group_count):
    """Destroys all nodes, and initializes an empty cluster."""
    cluster.kill_nodes(cluster.nodes)
    for node in cluster.nodes.values():
        node.erase_directories("data", "state")
    cluster.initialize(node_count, group_count)


def start_paused_command(cluster, command_line, has_progress):
    """Returns the command's process, which is stopped as soon as has_progress returns true."""
    process = cluster.start_command(command_line)
    cluster.before_kill.callback(process.kill)
    wait_until(f"'{command_line}' makes progress", has_progress, 60, interval_seconds=0.001)
    process.send_signal(signal.SIGSTOP)
    return process


def start_paused_backup(cluster, directory_name="partial-objects"):
    target = get_target(cluster)
    process = start_paused_command(
        cluster, f"backup {target}", lambda: any(target.glob(f"{directory_name}/*"))
    )
    check_condition(not any(target.glob("manifests/*")), "The backup has ended before its pause")
    return process


def finish_command(process):
    process.send_signal(signal.SIGCONT)
    outputs = process.communicate(timeout=180)
    check_promise(process.returncode == 0, "success", f"exit_status={process.returncode} {outputs}")
