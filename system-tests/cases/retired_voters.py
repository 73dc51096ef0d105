"""A stale status shows no voter as retired. In a control run, the retirement is lost."""

import time

from cases import restores
from harness import wire
from harness.promise import check_equal, mark_slow
from harness.support import poll_until


def append_history(cluster, partition, megabytes):
    acknowledged = {}
    for index in range(2 * megabytes):
        acknowledged |= wire.append_values(
            cluster, partition, wire.create_values(index, 50, 10_000)
        )
    return acknowledged


def restore_group_on_retired_nodes(cluster):
    partition = cluster.create_separate_partition()
    acknowledged = append_history(cluster, partition, 30)
    time.sleep(2)
    node_ids = list(cluster.nodes)
    restores.back_up_idle_nodes(cluster, node_ids)
    cluster.add_nodes([7])
    cluster.run_command("resize --groups 1 --retire-nodes 4 5 6 --wait --yes")
    time.sleep(2)
    cluster.stop_nodes([7])
    if cluster.is_control:
        cluster.nodes[7].erase_directories("data", "state")
    restores.restore_nodes(cluster, node_ids)
    cluster.start_nodes([7])
    time.sleep(8)
    cluster.recover_group("catalog")
    time.sleep(8)
    cluster.run_command("config set max_transfer_rate 1M")
    for group in cluster.get_status()["groups"]:
        cluster.recover_group(group["id"])
    poll_until(lambda: cluster.call_admin("/v1/recovery").get("running") is False, 15)
    cluster.try_command("partition resume --all")
    return partition, acknowledged


@mark_slow
def test_stale_status_of_retired_voter(cluster):
    restore_group_on_retired_nodes(cluster)
    cluster.kill_nodes(cluster.get_status()["catalog"]["voters"][:2])
    time.sleep(3)
    cluster.try_command("status")
    nodes = [
        node
        for node in cluster.get_status()["nodes"]
        if node["state"] == "retired" and node["id"] in cluster.get_group(2)["voters"]
    ]
    check_equal(nodes, [])
