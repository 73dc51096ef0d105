"""Random operations overtake one that a stopped group blocks, and all end when it returns."""

import random
import time

from harness.admin import FINAL_STATES
from harness.bench import Bench
from harness.promise import check_equal, check_no_exit, check_promise, mark_slow
from harness.support import log_event

PARTITION_COUNT = 40


def try_submission(cluster, **spec):
    response = cluster.call_admin("/v1/operations", {"spec": spec})
    log_event(f"{str(spec)[:150]}: {str(response)[:200]}")
    return response.get("operation_id")


def submit_random_operation(cluster, generator):
    group_ids = [group["id"] for group in cluster.get_status().get("groups", [{"id": 1}])]
    if generator.random() < 0.25:
        return try_submission(cluster, type="rebalance")
    partitions = cluster.list_partitions("bench")
    owner_id = generator.choice(partitions)["group"]
    names = [f"bench:{item['index']}" for item in partitions if item["group"] == owner_id]
    return try_submission(
        cluster, type="move", partitions=names[:4], to_group=generator.choice(group_ids)
    )


def run_round(cluster, generator, round_index):
    status = cluster.get_status()
    groups, catalog_ids = status["groups"], set(status["catalog"]["voters"])
    group_count = len(groups) - 2 if len(groups) > 3 else len(groups) + 2
    pairs = [
        pair
        for group in groups
        for pair in (group["voters"][:2], group["voters"][1:], group["voters"][::2])
        if 2 * len(catalog_ids - set(pair)) > len(catalog_ids)
    ]
    stopped_ids = generator.choice(pairs)
    log_event(f"groups={[(group['id'], group['voters']) for group in groups]} {stopped_ids=}")
    resize_id = cluster.submit_operation(type="resize", groups=group_count, retire_nodes=[])
    while cluster.get_operation(resize_id).get("state") == "queued":
        time.sleep(0.01)
    time.sleep(generator.uniform(0, 0.3))
    cluster.kill_nodes(stopped_ids)
    time.sleep(4)
    operation_ids, cancelled_ids = [resize_id], set()
    for step_index in range(8):
        if operation_id := submit_random_operation(cluster, generator):
            operation_ids.append(operation_id)
        time.sleep(generator.uniform(0, 1))
        if generator.random() < 0.25:
            cancelled_id = generator.choice(operation_ids)
            cancelled_ids.add(cancelled_id)
            response = cluster.call_admin(f"/v1/operations/{cancelled_id}/cancel", {})
            log_event(f"cancel {cancelled_id}: {str(response)[:200]}")
        if step_index == 3:
            cluster.create_topic(f"created-{round_index}", 4)
        if step_index == 5:
            leader = cluster.nodes[cluster.get_status()["catalog"]["leader"]]
            leader.pause_process()
            time.sleep(2)
            leader.resume_process()
    log_event(f"states={[cluster.get_operation(each).get('state') for each in operation_ids]}")
    cluster.start_nodes(stopped_ids)
    for operation_id in operation_ids:
        operation = cluster.wait_for_operation(operation_id, 90)
        log_event(f"operation={str(operation)[:500]}")
        check_promise(operation["state"] in FINAL_STATES, "an end", operation["state"])
    cluster.wait_until_healthy()
    check_no_exit(cluster)
    if resize_id not in cancelled_ids:
        check_equal(cluster.get_operation(resize_id)["state"], "succeeded")
        check_equal(len(cluster.get_status()["groups"]), group_count)


@mark_slow
def test_random_operations_beside_stopped_group(cluster, create_arguments):
    arguments = create_arguments(seed=1, rounds=6)
    generator = random.Random(arguments.seed)
    cluster.initialize(7, 5)
    flags = f"--rate 400 --partitions {PARTITION_COUNT} --clients 8 --zipf 0 --timeout 5s"
    bench = Bench(cluster, "load", flags + " --history-reader-rate 1").wait_for_steady_phase()
    for round_index in range(arguments.rounds):
        run_round(cluster, generator, round_index)
    phases = bench.collect_phases()
    check_promise(bench.is_history_valid(), "the history verifies", list(phases))
