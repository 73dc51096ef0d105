"""One link of the catalog's leader fails, in one or both directions. A control run cuts no link."""

import time

from harness import network
from harness.promise import check_equal, check_promise, mark_slow
from harness.support import check_condition, log_event, poll_until

TIMEOUT_SECONDS = 60


def cut_catalog_link(cluster, node_id):
    catalog_id = cluster.get_status()["catalog"]["leader"]
    if not cluster.is_control:
        cluster.cut_links([catalog_id], [node_id])
    time.sleep(6)
    log_event(f"{catalog_id=} node_states={cluster.get_node_states()}")


def test_repair_with_spare_unreachable_from_catalog(cluster):
    """Node 6 dies. The catalog's leader reaches only the second of the spare nodes 7 and 8."""
    cluster.create_separate_partition()
    cluster.add_nodes([7, 8])
    cluster.run_command("config set dead_node_delay 10s")
    cut_catalog_link(cluster, 7)
    cluster.kill_nodes([6])
    poll_until(lambda: 6 not in cluster.get_group(2)["voters"], TIMEOUT_SECONDS, 1)
    group = cluster.get_group(2)
    check_promise(
        6 not in group["voters"],
        f"node 6 is replaced within {TIMEOUT_SECONDS} s",
        f"{group=} node_states={cluster.get_node_states()} problems={cluster.list_problems()}",
    )


def test_growth_with_node_unreachable_from_catalog(cluster):
    """Nodes 4 to 7 are new, and the catalog's leader does not reach node 4."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth", 4)
    cluster.add_nodes([4, 5, 6, 7])
    cut_catalog_link(cluster, 4)
    operation_id = cluster.submit_operation(type="resize", groups=2, retire_nodes=[])
    operation = cluster.wait_for_operation(operation_id, TIMEOUT_SECONDS)
    check_promise(
        operation["state"] == "succeeded",
        f"the resize succeeds within {TIMEOUT_SECONDS} s",
        f"{operation=} groups={cluster.get_status()['groups']}",
    )


@mark_slow
def test_one_way_link_to_catalog(cluster):
    """The leader of a group cannot connect to the catalog's leader, whose own frames arrive."""
    cluster.initialize(3, 3)
    cluster.run_command("topic create auth --partitions 3 --retention 10s")
    cluster.wait_for_distinct_leaders()
    time.sleep(5)
    status = cluster.get_status()
    catalog_id = status["catalog"]["leader"]
    group = next(group for group in status["groups"] if group["leader"] != catalog_id)
    index = cluster.find_partition("auth", group["id"])
    condition = f"tcp dport {cluster.nodes[catalog_id].ports['peer']}"
    if not cluster.is_control:
        network.set_rules([network.create_drop_rule([group["leader"]], [catalog_id], condition)])
    time.sleep(8)
    cluster.run_command(f"append auth:{index}", input_text="record\n")
    creation = cluster.try_command("topic create second --partitions 3", node_ids=[catalog_id])
    results = {
        "creation": not creation.returncode,
        "retention": poll_until(lambda: not cluster.run_command(f"read auth:{index}"), 40, 3),
    }
    for node_id in (catalog_id, group["leader"]):
        problems = cluster.require_admin("/v1/problems", node_id=node_id)["problems"]
        log_event(f"{node_id=} {problems=}")
        results[f"no_false_no_leader_on_node_{node_id}"] = all(
            problem["kind"] != "no_leader" for problem in problems
        )
    check_condition(cluster.is_control or network.has_dropped_packets(), "no packet was dropped")
    check_equal(f"failed={[name for name, held in results.items() if not held]}", "failed=[]")
