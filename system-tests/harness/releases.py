"""Runs the nodes of a case on an earlier release, and upgrades them."""

from pathlib import Path

from harness.network import run_command
from harness.support import LAUNCHER, ROOT_DIRECTORY, check_condition


def get_launcher(format_version):
    script = ROOT_DIRECTORY / "system-tests/compatibility/build-previous"
    return Path(run_command(script, str(format_version)).strip())


def select_previous_release(cluster, node_ids, format_version=3):
    """Applies to later starts. FLOTILLA_BUILD would select the jars of this checkout."""
    launcher = get_launcher(format_version)
    for node in map(cluster.get_node, node_ids):
        node.launcher_command = ["env", "--unset=FLOTILLA_BUILD", launcher]


def run_previous_command(cluster, command_line, format_version=3):
    """Runs a command that must succeed with the launcher of the release of format_version."""
    admin_flag = "--admin=" + ",".join(cluster.list_addresses("admin"))
    launcher = get_launcher(format_version)
    run_command("env", "--unset=FLOTILLA_BUILD", launcher, *command_line.split(), admin_flag)


def restart_with_current_release(cluster, node_ids):
    cluster.stop_nodes(node_ids)
    for node in map(cluster.get_node, node_ids):
        node.launcher_command = [LAUNCHER]
    cluster.start_nodes(node_ids)


def upgrade_nodes(cluster, node_ids):
    for node_id in node_ids:
        restart_with_current_release(cluster, [node_id])
        cluster.wait_until_healthy()


def check_format_version(cluster, expected):
    actual = cluster.get_status().get("format_version")
    check_condition(actual == expected, f"format_version={actual}, expected {expected}")
