"""A running command does not take another cluster at a retired node's address for its own."""

import json
import time

from harness import network
from harness.backups import get_target
from harness.promise import check_equal, check_promise
from harness.support import check_condition, poll_until, start_thread, wait_until

FOREIGN_ID = 9
INIT_COMMAND = "init --groups 1 --expected-nodes 1 --replication-factor 1"


def retire_first_node(cluster, node_count):
    """Node 1 is retired and switched off, as docs/operations.md describes."""
    cluster.initialize(node_count, 1)
    cluster.create_topic("auth")
    cluster.run_command("node replace 1 --with 4 --wait --yes")
    cluster.stop_nodes([1])


def start_foreign_cluster(cluster):
    """Except in a control run, its only node has the address of the retired node 1."""
    node = cluster.get_node(FOREIGN_ID)
    if not cluster.is_control:
        node.set_host(cluster.nodes[1].host)
        cluster.nodes[1].set_host(network.get_host(100))
    node.flags["join"] = node.get_address("peer")
    cluster.start_nodes([FOREIGN_ID])
    cluster.run_command(INIT_COMMAND, node_ids=[FOREIGN_ID])


def start_following_backup(cluster, node_ids):
    """Returns the list that receives the reports."""
    command_line = f"backup {get_target(cluster)} --follow --interval 1s --json"
    process = cluster.start_command(command_line, node_ids, stderr=None)
    cluster.before_kill.callback(process.kill)
    reports = []
    start_thread(lambda: [reports.append(json.loads(line)) for line in process.stdout])
    wait_until("the first backup is complete", lambda: reports, 30)
    return reports


def test_wait_for_replacement(cluster):
    """`node replace --wait` loses its node, while both clusters have an operation 2."""
    retire_first_node(cluster, 5)
    start_foreign_cluster(cluster)
    for _ in range(2):
        cluster.run_command("rebalance --wait", node_ids=[FOREIGN_ID])
    cluster.run_command(
        "append auth", input_text="".join(f"{i:100000}\n" for i in range(600)), node_ids=[2, 3]
    )
    cluster.run_command("config set max_transfer_rate 1M", node_ids=[2])
    process = cluster.start_command("node replace 3 --with 5 --wait --yes", [2])
    cluster.before_kill.callback(process.kill)
    wait_until("operation 2 runs", lambda: cluster.get_operation(2).get("state") == "running", 30)
    time.sleep(1)
    cluster.stop_nodes([2])
    cluster.start_nodes([2])
    poll_until(lambda: process.poll() is not None, 5)
    exit_status = process.poll()
    state = cluster.require_admin("/v1/operations/2", node_id=4)["state"]
    check_condition(state == "running", f"state={state}")
    output = "" if exit_status is None else process.stdout.read()
    check_promise(
        exit_status is None,
        "the command waits while the replacement runs",
        f"{exit_status=} {output=}",
    )


def test_settings_in_following_backup(cluster):
    """The other cluster confirms reboots automatically, and the backed-up one does not."""
    retire_first_node(cluster, 4)
    start_foreign_cluster(cluster)
    cluster.run_command("config set auto_confirm_reboots true", node_ids=[FOREIGN_ID])
    reports = start_following_backup(cluster, [2])
    cluster.stop_nodes([2])
    time.sleep(3)
    cluster.start_nodes([2])
    report_count = len(reports)
    wait_until("further backups are complete", lambda: len(reports) > report_count + 2, 30)
    cluster.before_kill.close()
    cluster.kill_nodes(cluster.nodes)
    node = cluster.get_node(10)
    node.flags["join"] = node.get_address("peer")
    cluster.start_nodes([10])
    cluster.run_command(INIT_COMMAND)
    cluster.run_command(f"restore {get_target(cluster)} --yes")
    values = {
        entry["key"]: entry["value"] for entry in cluster.require_admin("/v1/settings")["settings"]
    }
    check_equal(f"auto_confirm_reboots={values['auto_confirm_reboots']}", "auto_confirm_reboots=0")


def test_following_backup_with_other_authority(cluster):
    """The other cluster has its own certificate authority, as docs/operations.md advises."""
    cluster.enable_tls()
    retire_first_node(cluster, 4)
    own_directory, cluster.tls_directory = cluster.tls_directory, cluster.directory / "foreign-tls"
    host = network.get_host(FOREIGN_ID if cluster.is_control else 1)
    cluster.run_command(f"tls init --directory {cluster.tls_directory} --node={host}")
    start_foreign_cluster(cluster)
    cluster.tls_directory = own_directory
    reports = start_following_backup(cluster, [2])
    cluster.stop_nodes([2])
    time.sleep(3)
    cluster.start_nodes([2])
    restart_time_ms = time.time() * 1000
    is_saved = poll_until(lambda: reports[-1]["complete_until_ms"] > restart_time_ms, 40)
    check_equal(f"{is_saved=}", "is_saved=True")
