"""Retires nodes 3 and 4 of four onto three new nodes, over capped links, while the load changes.

See docs/development/load-scenarios.md.
"""

import argparse
import time

from multi_machine.scenario import MEGABYTE, Scenario, add_scenario_arguments, summarize_transfers
from harness.support import check_condition, run_test, wait_until

OLD_NODE_COUNT = 4
RETIRED_NODE_IDS = [3, 4]
SURGE_RECORD_BYTES = 4000
MEAN_RECORD_BYTES = 500

# A record's batch header and the framing of its messages.
OVERHEAD_BYTES = 150

# A leader sends each record to two followers and three tail readers.
SENT_COPY_COUNT = 5

# The start of a surge's process, and the reaction of the copies to a change of the load.
TRANSITION_SECONDS = 6


def compute_spare_mb_per_second(arguments, surge_rate):
    """Returns the lower of what the new nodes can receive and the old nodes can still send."""
    link_rate = arguments.link_mbit / 8
    foreground_bytes = arguments.rate * (MEAN_RECORD_BYTES + OVERHEAD_BYTES)
    foreground_bytes += surge_rate * (SURGE_RECORD_BYTES + OVERHEAD_BYTES)
    new_node_count = len(arguments.hosts.split(",")) - OLD_NODE_COUNT
    return min(
        new_node_count * link_rate,
        OLD_NODE_COUNT * link_rate - SENT_COPY_COUNT * foreground_bytes / MEGABYTE,
    )


def measure_phase(scenario, arguments, name, surge_rate, operation_id):
    """Returns the copy rate of the phase."""
    scenario.observe_cluster(TRANSITION_SECONDS, operation_id)
    scenario.begin_phase(name)
    start_time = time.monotonic()
    first_metrics = scenario.read_transfer_metrics(OLD_NODE_COUNT + 1)
    scenario.observe_cluster(arguments.phase_seconds, operation_id)
    seconds = time.monotonic() - start_time
    copy = summarize_transfers(
        scenario.read_transfer_metrics(OLD_NODE_COUNT + 1) - first_metrics, seconds
    )
    scenario.begin_phase(f"after-{name}")
    spare_rate = compute_spare_mb_per_second(arguments, surge_rate)
    return copy | {
        "spare_mb_per_second": round(spare_rate, 1),
        "share": round(copy["mb_per_second"] / spare_rate, 2),
    }


def measure_surge(scenario, arguments, name, operation_id):
    options = {
        "rate": arguments.surge_rate,
        "record-size": SURGE_RECORD_BYTES,
        "zipf": 0,
        "warmup": "3s",
        "clients": 10,
        "probe-rate": 0,
    }
    with scenario.start_load(name, options) as surge:
        wait_until("the surge has started", surge.has_started, 120)
        copy = measure_phase(scenario, arguments, name, arguments.surge_rate, operation_id)
        surge.stop_load()
    return copy


def run_rebuild(arguments):
    scenario = Scenario(arguments)
    scenario.prepare_cluster(OLD_NODE_COUNT, arguments.groups)
    scenario.wait_for_operator("capped", "Start the new nodes, and cap the links of all nodes")
    scenario.wait_for_all_nodes()
    with scenario.start_measured_load() as workload:
        scenario.measure_steady_state(workload)
        scenario.begin_phase("before-surge")
        measure_surge(scenario, arguments, "surge", None)
        time.sleep(2 * TRANSITION_SECONDS)
        scenario.begin_phase("before-copy")
        operation_id = scenario.submit_operation(
            {"type": "retire_nodes", "nodes": RETIRED_NODE_IDS}
        )
        copies = {"copy": measure_phase(scenario, arguments, "copy", 0, operation_id)}
        copies["copy-surge"] = measure_surge(scenario, arguments, "copy-surge", operation_id)
        scenario.observe_cluster(2 * TRANSITION_SECONDS, operation_id)
        scenario.begin_phase("promotions")
        operation = scenario.observe_cluster(arguments.max_seconds, operation_id)
        figures = {"copies": copies, "operation": operation, "promotions": scenario.promotions}
        report = scenario.finish_run(workload, figures)
    check_condition(operation["state"] == "succeeded", f"Expected success: {report}")
    return report


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    add_scenario_arguments(parser, partition_count=240)
    parser.add_argument("--groups", type=int, default=12)
    parser.add_argument("--link-mbit", type=int, required=True, help="each node's cap, each way")
    parser.add_argument("--surge-rate", type=int, default=800, help="added appends per second")
    parser.add_argument("--phase-seconds", type=int, default=20)
    parser.add_argument("--max-seconds", type=int, default=600, help="for the rest of the copy")
    run_test(run_rebuild, parser.parse_args())
