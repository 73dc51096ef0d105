"""Checks that a joint configuration acknowledges nothing without both of its majorities.

A replacement turns {leader, kept, outgoing} into {leader, kept, incoming}. The joint configuration
normally lasts milliseconds. Here, the packets that carry log entries from the leader to `kept` and
to one other member are dropped while heartbeats pass. The leader therefore appends the joint entry
and stays leader, with exactly one of its two majorities. Then those two members are isolated.
"""

import subprocess
import time

from harness import network, produce
from harness.promise import mark_ci, mark_timed
from harness.support import LAUNCHER, check_condition, log_event, print_report, wait_until
from scenarios.cluster import Cluster

TOPIC = "joint"
# The catalog is on the nodes of group 1, where the faults must not reach it.
GROUP_ID = 2
RETRIABLE_ERROR_CODES = (*produce.REFUSAL_ERROR_CODES, produce.REQUEST_TIMED_OUT)


def get_group(cluster):
    return next(group for group in cluster.admin.get_status()["groups"] if group["id"] == GROUP_ID)


def check_appends_fail(cluster, node_ids):
    """Returns the answers of the nodes, which must all be retriable errors."""
    results = [cluster.append_record(node_id, TOPIC, 0, "unacknowledged") for node_id in node_ids]
    log_event(f"answers of nodes {node_ids}: {results}")
    check_condition(
        all(result.error_code in RETRIABLE_ERROR_CODES for result in results),
        f"Expected retriable errors: node_ids={node_ids} results={results}",
    )
    return [{"error_code": r.error_code, "latency_millis": r.latency_millis} for r in results]


def check_command_fails(cluster):
    bootstrap_flag = f"--bootstrap={','.join(cluster.list_addresses('kafka'))}"
    command = [LAUNCHER, "append", bootstrap_flag, "--timeout=3s", TOPIC]
    result = subprocess.run(
        command, input="unacknowledged\n", text=True, capture_output=True, timeout=30
    )
    check_condition(
        result.returncode == 1 and not result.stdout and result.stderr,
        f"Expected an error message and exit status 1: {result}",
    )
    return result.stderr.strip()


def start_paused_replacement(cluster, outgoing_id, incoming_id):
    """Returns the ID of a paused operation whose learner has caught up but is not promoted."""
    spec = {"type": "replace_node", "node": outgoing_id, "with_node": incoming_id}
    voter_ids = get_group(cluster)["voters"]
    network.set_rules(network.create_partition_rules([incoming_id], voter_ids))
    operation_id = cluster.admin.submit_operation(spec)
    wait_until("the learner is added", lambda: incoming_id in get_group(cluster)["learners"], 30)
    cluster.admin.execute_request("POST", f"/v1/operations/{operation_id}/pause")
    network.set_rules([])
    time.sleep(5)
    return operation_id


def check_missing_majority(cluster, missing_majority, acknowledged_values):
    incoming_id = cluster.add_node()
    wait_until(
        f"node {incoming_id} has joined",
        lambda: any(
            (node["id"], node["state"]) == (incoming_id, "up")
            for node in cluster.admin.get_status()["nodes"]
        ),
        60,
    )
    group = get_group(cluster)
    outgoing_id = next(node_id for node_id in group["voters"] if node_id != group["leader"])
    operation_id = start_paused_replacement(cluster, outgoing_id, incoming_id)
    group = get_group(cluster)
    leader_id = group["leader"]
    check_condition(leader_id != outgoing_id, f"The outgoing member has become the leader: {group}")
    (kept_id,) = set(group["voters"]) - {leader_id, outgoing_id}
    unreachable_ids = [kept_id, outgoing_id if missing_majority == "old" else incoming_id]
    member_ids = [leader_id, kept_id, outgoing_id, incoming_id]

    network.set_rules(
        network.create_entry_drop_rules(leader_id, unreachable_ids, cluster.peer_port)
    )
    cluster.admin.execute_request("POST", f"/v1/operations/{operation_id}/resume")
    wait_until("the configuration is joint", lambda: get_group(cluster)["outgoing_voters"], 30)
    report = {"unreachable_nodes": unreachable_ids}
    report["answers_without_entries"] = check_appends_fail(cluster, member_ids)
    group = report["group"] = get_group(cluster)
    check_condition(
        group["outgoing_voters"] and group["leader"] == leader_id,
        f"Expected node {leader_id} to lead a joint configuration still: {group}",
    )

    network.set_rules(
        [
            rule
            for node_id in unreachable_ids
            for rule in network.create_partition_rules([node_id], cluster.nodes)
        ]
    )
    report["answers_during_isolation"] = check_appends_fail(cluster, member_ids)
    report["append_command_error"] = check_command_fails(cluster)
    check_appends_fail(cluster, member_ids)

    network.set_rules([])
    operation = cluster.admin.wait_for_operation(operation_id, 60)
    check_condition(operation["state"] == "succeeded", f"Expected success: {operation}")
    cluster.destroy_node(outgoing_id)
    append_value(cluster, f"after the {missing_majority} majority returned", acknowledged_values)
    return report


def append_value(cluster, value, acknowledged_values):
    cluster.admin.wait_until_healthy(60)
    _, offset = cluster.wait_for_append(get_group(cluster)["voters"], TOPIC, 0, value)
    acknowledged_values[offset] = value


@mark_ci
@mark_timed
def test_joint_quorum(directory):
    cluster = Cluster(directory, node_count=6, group_count=2)
    cluster.create_topic(TOPIC, 1, [GROUP_ID])
    acknowledged_values = {}
    append_value(cluster, "before the replacements", acknowledged_values)
    report = {
        f"{majority}_majority_unreachable": check_missing_majority(
            cluster, majority, acknowledged_values
        )
        for majority in ("old", "new")
    }
    stored_values = dict(enumerate(cluster.read_records(TOPIC, 0)))
    check_condition(
        acknowledged_values.items() <= stored_values.items(),
        f"An append is lost: acknowledged={acknowledged_values} stored={stored_values}",
    )
    cluster.destroy_nodes()
    print_report(report)
