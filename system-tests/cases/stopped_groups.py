"""A group without a majority affects only its own partitions."""

import time

from harness.bench import Bench
from harness.promise import check_equal, check_promise, mark_slow
from harness.support import check_condition, wait_until


@mark_slow
def test_operations_beside_blocked_growth(cluster):
    cluster.initialize(9, 3)
    cluster.add_nodes(range(10, 15))
    flags = "--rate 1200 --partitions 120 --clients 20 --zipf 0 --timeout 5s"
    bench = Bench(cluster, "load", flags + " --history-reader-rate 1").wait_for_steady_phase()
    status = cluster.get_status()
    catalog_ids = set(status["catalog"]["voters"])
    groups = sorted(status["groups"], key=lambda group: len(catalog_ids & set(group["voters"])))
    stopped, first, second = groups
    stopped_ids = stopped["voters"][:2]
    resize_id = cluster.submit_operation(type="resize", groups=4, retire_nodes=[])
    wait_until("a start", lambda: cluster.get_operation(resize_id)["state"] == "running", 10)
    cluster.kill_nodes(stopped_ids)
    time.sleep(9)
    check_condition(cluster.get_operation(resize_id)["state"] == "running", "the growth ended")

    def check_operation(**spec):
        operation = cluster.wait_for_operation(cluster.submit_operation(**spec), 60)
        check_promise(operation["state"] == "succeeded", f"{spec} succeeds", operation)

    def check_move():
        partitions = cluster.list_partitions("bench")
        index = next(item["index"] for item in partitions if item["group"] == first["id"])
        check_operation(type="move", partitions=[f"bench:{index}"], to_group=second["id"])

    check_move()
    check_operation(type="retire_nodes", nodes=[first["voters"][0]])
    check_operation(type="rebalance")
    cluster.run_command(f"operation cancel {resize_id}")
    check_move()
    check_operation(type="rebalance")
    cluster.create_topic("created", 12)
    owners = {partition["group"] for partition in cluster.list_partitions("created")}
    check_promise(stopped["id"] not in owners, "new partitions avoid the stopped group", owners)

    cluster.start_nodes(stopped_ids)
    cluster.wait_until_healthy()
    phases = bench.collect_phases()
    check_equal(cluster.count_problems("no_leader"), 0)
    check_promise(bench.is_history_valid(), "the history verifies", phases)
