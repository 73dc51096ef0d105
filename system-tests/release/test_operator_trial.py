"""Follows docs/installation.md and docs/operations.md with the release archive, under load.

It installs, grows, replaces a disk, restarts every node, retires the original nodes, shrinks, and
verifies the load's history. In between, it checks that common mistakes are refused with a remedy.
"""

import shutil
import time

from harness.promise import mark_slow
from harness.support import (
    check_condition,
    print_report,
    wait_until,
)
from release.archive import install_archive
from release.servers import TIMEOUT_SECONDS, Servers

ORIGINAL_NODES = [1, 2, 3]
ADDED_NODES = [4, 5, 6]
REPLACEMENT_NODES = [7, 8, 9]
DUPLICATE_NODE = 10
LOAD_FLAGS = "--rate 300 --partitions 24 --clients 8 --tail-readers 1 --probe-rate 20 --warmup 1s"


def format_ids(node_ids):
    return " ".join(map(str, node_ids))


def expect_remedy(installation, arguments, expected_remedy, exit_status=1):
    output = installation.run_command(arguments, exit_status=exit_status)
    check_condition(
        expected_remedy in output, f"'flotilla {arguments}' lacks '{expected_remedy}':\n{output}"
    )


def wait_for_health(installation):
    wait_until(
        "the cluster is healthy",
        lambda: installation.run_json("status")["healthy"],
        TIMEOUT_SECONDS,
        interval_seconds=1,
    )


def expect_cluster(installation, node_ids, group_count):
    """Exactly the nodes of node_ids are up, and each of them votes in a data group."""
    status = installation.run_json("status")
    up_node_ids = sorted(node["id"] for node in status["nodes"] if node["state"] == "up")
    voter_ids = sorted(voter for group in status["groups"] for voter in group["voters"])
    check_condition(
        up_node_ids == voter_ids == node_ids and len(status["groups"]) == group_count,
        f"Expected node_ids={node_ids} group_count={group_count}, but the status is {status}",
    )


def install_cluster(installation, servers):
    servers.install_nodes(ORIGINAL_NODES)
    installation.select_nodes(ORIGINAL_NODES)
    settings = installation.run_command("server --config node-1.properties --check-config")
    check_condition("host host-1" in " ".join(settings.split()), f"Unexpected settings: {settings}")
    installation.run_command("init --groups 1 --expected-nodes 3")
    installation.run_command("status --check")


def check_mistakes(installation, servers):
    installation.run_command("node maintenance start 1 --wait")
    expect_remedy(
        installation, "node maintenance start 2", "'flotilla node maintenance stop 1 --wait'"
    )
    installation.run_command("node maintenance stop 1 --wait")
    expect_remedy(installation, "node maintenance start 1 2", "name fewer nodes")
    expect_remedy(installation, "node retire 3", "add a node first")
    expect_remedy(installation, "resize --groups 1 --retire-nodes 2 3", "add a node first")
    # A repeated init succeeds, so that it can be retried, but it must change nothing.
    expect_remedy(
        installation, "init --groups 1 --expected-nodes 3", "Nothing changed", exit_status=0
    )
    expect_remedy(installation, "init --groups 2 --expected-nodes 3", "'flotilla resize'")
    servers.write_configuration(DUPLICATE_NODE, ORIGINAL_NODES)
    duplicate = f"server --config node-{DUPLICATE_NODE}.properties"
    expect_remedy(installation, f"{duplicate} --data-directory data-1", "use another directory")
    expect_remedy(installation, f"{duplicate} --node-id 2", "Choose another ID")
    expect_cluster(installation, ORIGINAL_NODES, group_count=1)


def grow_cluster(installation, servers):
    servers.install_nodes(ADDED_NODES)
    servers.wait_for_state(ADDED_NODES, "up")
    installation.run_command("resize --groups 2 --wait")
    expect_cluster(installation, ORIGINAL_NODES + ADDED_NODES, group_count=2)


def replace_disk(installation, servers, node_id=2):
    installation.run_command(f"node maintenance start {node_id} --wait")
    servers.stop_nodes([node_id])
    data_directory = installation.directory / f"data-{node_id}"
    shutil.rmtree(data_directory)
    (data_directory / "lost+found").mkdir(parents=True)  # A new ext4 file system has it.
    servers.start_nodes([node_id])
    installation.run_command(f"node maintenance stop {node_id} --wait")


def restart_nodes(installation, servers):
    for node_id in servers.list_running_nodes():
        installation.run_command(f"node maintenance start {node_id} --wait")
        servers.stop_nodes([node_id])
        servers.start_nodes([node_id])
        installation.run_command(f"node maintenance stop {node_id} --wait")


def retire_original_nodes(installation, servers):
    servers.install_nodes(REPLACEMENT_NODES)
    servers.wait_for_state(REPLACEMENT_NODES, "up")
    installation.run_command(f"node retire {format_ids(ORIGINAL_NODES)} --wait")
    installation.select_nodes(REPLACEMENT_NODES)
    servers.wait_for_state(ORIGINAL_NODES, "retired")
    servers.stop_nodes(ORIGINAL_NODES)


def shrink_cluster(installation, servers):
    resize = f"resize --groups 1 --retire-nodes {format_ids(ADDED_NODES)}"
    installation.run_command(f"{resize} --dry-run")
    installation.run_command(f"{resize} --wait")
    servers.wait_for_state(ADDED_NODES, "retired")
    servers.stop_nodes(ADDED_NODES)
    expect_cluster(installation, REPLACEMENT_NODES, group_count=1)
    summary = installation.run_command("status").splitlines()[0]
    check_condition("3 nodes, 1 group," in summary, f"Unexpected summary: {summary}")


def replace_disk_after_retirement(installation, servers):
    """The join addresses of this node name only retired nodes."""
    replace_disk(installation, servers, REPLACEMENT_NODES[0])


STEPS = (
    check_mistakes,
    grow_cluster,
    replace_disk,
    restart_nodes,
    retire_original_nodes,
    shrink_cluster,
    replace_disk_after_retirement,
)


def run_steps(installation, servers):
    """The load keeps the original nodes as its bootstrap addresses."""
    install_cluster(installation, servers)
    bench = installation.start_command(
        f"bench {LOAD_FLAGS} --duration 1h --phase-file phases --history trial.history"
    )
    history_file = installation.directory / "trial.history"
    wait_until("the load starts", lambda: history_file.exists() or bench.poll(), TIMEOUT_SECONDS)
    check_condition(bench.poll() is None, f"bench exited with {bench.returncode}")
    step_seconds = {}
    with open(installation.directory / "phases", "a", buffering=1) as phase_file:
        for run_step in STEPS:
            print(run_step.__name__, file=phase_file)
            start_time = time.monotonic()
            run_step(installation, servers)
            wait_for_health(installation)
            step_seconds[run_step.__name__] = round(time.monotonic() - start_time, 1)
        print("end", file=phase_file)
    check_condition(bench.wait(TIMEOUT_SECONDS) == 0, f"bench exited with {bench.returncode}")
    # An append that was not acknowledged exceeds any --max-latency.
    verification = installation.run_json("verify --max-latency 30s trial.history")
    return {"step_seconds": step_seconds, "verification": verification}


@mark_slow
def test_operator_trial(create_arguments):
    with install_archive(create_arguments(archive="")) as (installation, root):
        print_report(run_steps(installation, Servers(installation, root)))
