"""Replaces node 3 of one group by node 4, whose disk is capped, while node 2's disk is slow.

See docs/development/load-scenarios.md.
"""

import argparse

from multi_machine.scenario import Scenario, add_scenario_arguments, summarize_transfers
from harness.support import check_condition, run_test

FINAL_SECONDS = 30


def run_replacement(arguments):
    scenario = Scenario(arguments)
    scenario.prepare_cluster(node_count=3, group_count=1)
    scenario.wait_for_operator("capped", "Start node 4, and cap the disks of nodes 2 and 4")
    scenario.wait_for_all_nodes()
    with scenario.start_measured_load() as workload:
        scenario.measure_steady_state(workload)
        scenario.begin_phase("replace")
        operation_id = scenario.submit_operation(
            {"type": "replace_node", "node": 3, "with_node": 4}
        )
        operation = scenario.observe_cluster(arguments.max_seconds, operation_id)
        copy = summarize_transfers(
            scenario.read_transfer_metrics(first_node_id=4), operation["duration_ms"] / 1000
        )
        scenario.begin_phase("after")
        scenario.observe_cluster(FINAL_SECONDS)
        figures = {
            "operation": operation,
            "promotions": scenario.promotions,
            "last_blocked_reason": scenario.blocked_reasons[-1:],
            "copy": copy,
        }
        report = scenario.finish_run(workload, figures)
    if arguments.expect_blocked:
        check_condition(
            not scenario.promotions and operation["blocked_reason"],
            f"Expected no promotion and a blocked_reason: {report}",
        )
    else:
        check_condition(operation["state"] == "succeeded", f"Expected success: {report}")
    return report


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    add_scenario_arguments(parser, partition_count=100)
    parser.add_argument("--max-seconds", type=int, default=900, help="for the replacement")
    parser.add_argument(
        "--expect-blocked", action="store_true", help="node 4's disk is slower than the appends"
    )
    run_test(run_replacement, parser.parse_args())
