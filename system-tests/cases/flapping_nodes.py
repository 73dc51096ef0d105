"""A node that fails repeatedly stops getting leaderships back."""

import time

from harness.promise import check_equal, check_promise


def test_repeated_freezes(cluster):
    cluster.initialize(6, 6)
    time.sleep(8)
    status = cluster.get_status()
    catalog_ids = status["catalog"]["voters"]
    node_id = next(g["leader"] for g in status["groups"] if g["leader"] not in catalog_ids)
    leadership_counts = []
    for _ in range(6):
        groups = cluster.get_status()["groups"]
        leadership_counts.append(sum(group["leader"] == node_id for group in groups))
        cluster.get_node(node_id).pause_process()
        time.sleep(3)
        cluster.get_node(node_id).resume_process()
        time.sleep(8)
    check_promise(not any(leadership_counts[2:]), "no third leadership", leadership_counts)
    check_equal(cluster.count_problems("node_flapping"), 1)
