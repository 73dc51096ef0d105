"""Measures one group of three nodes while a follower's disk is slow, and then its leader's.

See docs/development/load-scenarios.md.
"""

import argparse

from multi_machine.scenario import Scenario, add_scenario_arguments
from harness.support import run_test

RECOVERY_SECONDS = 15


def select_node(scenario, role):
    group = scenario.admin.get_status()["groups"][0]
    return min(node for node in group["voters"] if (node == group["leader"]) == (role == "leader"))


def run_slow_disks(arguments):
    scenario = Scenario(arguments)
    scenario.prepare_cluster(node_count=3, group_count=1)
    node_ids = {}
    with scenario.start_measured_load() as workload:
        scenario.measure_steady_state(workload)
        for role in ("follower", "leader"):
            node_id = node_ids[role] = select_node(scenario, role)
            scenario.begin_phase(f"before-slow-{role}")
            scenario.wait_for_operator(f"{role}-capped", f"Cap the disk of node {node_id}")
            scenario.begin_phase(f"slow-{role}")
            scenario.observe_cluster(arguments.phase_seconds)
            scenario.begin_phase(f"after-slow-{role}")
            scenario.wait_for_operator(f"{role}-restored", f"Remove the cap of node {node_id}")
            scenario.admin.wait_until_healthy(120)
            scenario.observe_cluster(RECOVERY_SECONDS)
        return scenario.finish_run(workload, {"slow_nodes": node_ids})


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    add_scenario_arguments(parser, partition_count=100)
    parser.add_argument("--phase-seconds", type=int, default=60)
    run_test(run_slow_disks, parser.parse_args())
