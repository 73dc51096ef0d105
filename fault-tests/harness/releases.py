"""Runs the nodes of a case on release 0.2, and upgrades them."""

from harness.support import LAUNCHER, ROOT_DIRECTORY, check_condition

PREVIOUS_LAUNCHER = ROOT_DIRECTORY / "compatibility/target/a974465/bin/flotilla"


def select_previous_release(cluster, node_ids):
    """Applies to later starts. FLOTILLA_BUILD would select the jars of this checkout."""
    check_condition(PREVIOUS_LAUNCHER.exists(), "Run `compatibility/build-previous 2` first")
    for node in map(cluster.get_node, node_ids):
        node.launcher_command = ["env", "--unset=FLOTILLA_BUILD", PREVIOUS_LAUNCHER]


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
