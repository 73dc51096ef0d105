"""The operator of a run: initializes the cluster, names the phases and submits the operations."""

import json
import statistics
import time

from harness.admin import FINAL_STATES, AdminClient
from harness.support import check_condition, log_event, wait_until

from fleet_run import files, report, routes, security, servers

TIMEOUT_SECONDS = 600
# A plan for 100,000 partitions takes seconds, and each repeated request starts another.
PLAN_TIMEOUT_SECONDS = 10
# The generators poll the phases twice per second.
PHASE_DELAY_SECONDS = 1


class Driver:
    def __init__(self, arguments):
        self.arguments = arguments
        self.directory = arguments.directory / arguments.run
        self._admin_addresses = servers.list_seed_addresses(arguments, servers.ADMIN_PORT)
        self.admin = AdminClient(lambda: self._admin_addresses, tls_context=security.create_tls_context(arguments))
        self._phases = []
        self._hold_start_time = 0

    def record_figures(self, **figures):
        self._phases[-1] |= figures
        (self.directory / "phases.json").write_text(json.dumps(self._phases))

    def get_status(self):
        start_time = time.monotonic()
        status = self.admin.get_status()
        if self._phases:
            phase = self._phases[-1]
            self.record_figures(
                status_seconds=max(phase.get("status_seconds", 0), time.monotonic() - start_time),
                catalog_leader=status["catalog"]["leader"],
                first_catalog_term=phase.get("first_catalog_term", status["catalog"]["term"]),
                last_catalog_term=status["catalog"]["term"],
            )
        return status

    def list_nodes(self, *states):
        return [node for node in self.get_status()["nodes"] if node["state"] in states]

    def wait_until(self, description, get_result):
        log_event(f"waiting until {description}")
        return wait_until(description, get_result, TIMEOUT_SECONDS, interval_seconds=0.5)

    def begin_phase(self, name):
        """Lets the current phase last for --phase-seconds, so that it holds a whole 10 s window."""
        if self._phases:
            end_time = self._hold_start_time + self.arguments.phase_seconds
            wait_until("the phase has ended", lambda: self.get_status() and time.time() > end_time, 600, 0.5)
            self.record_figures(end_time=time.time())
        log_event(f"phase {name}")
        with open(self.directory / "phases", "a") as phase_file:
            print(name, file=phase_file)
        if name != "end":
            self._hold_start_time = time.time()
            self._phases.append({"name": name, "start_time": self._hold_start_time})
            time.sleep(PHASE_DELAY_SECONDS)

    def run_operation(self, spec):
        start_time = time.monotonic()
        self.admin.execute_request("POST", "/v1/operations", {"spec": spec, "dry_run": True}, PLAN_TIMEOUT_SECONDS)
        plan_seconds = time.monotonic() - start_time
        operation_id = self.admin.submit_operation(spec, PLAN_TIMEOUT_SECONDS)

        def find_result():
            self.get_status()
            operation = self.admin.get_operation(operation_id)
            return operation if operation["state"] in FINAL_STATES else None

        operation = self.wait_until(f"operation {operation_id} is finished", find_result)
        log_event(f"plan_seconds={plan_seconds:.2f} {operation}")
        check_condition(operation["state"] == "succeeded", f"Expected success: {operation}")
        if self._phases:
            self.record_figures(plan_seconds=plan_seconds, operation=operation)

    def start_load(self):
        arguments = self.arguments
        body = {"groups": arguments.groups, "expected_nodes": arguments.nodes}
        self.admin.execute_request("POST", "/v1/init", body)
        self.admin.wait_until_healthy(TIMEOUT_SECONDS)
        log_event("the cluster is healthy")
        security.create_load_user(arguments, self._admin_addresses)
        for name, count in ((routes.TOPIC, arguments.groups), (arguments.run, arguments.partitions)):
            body = {"names": [name], "partition_count": count, "request_id": name}
            self.admin.execute_request("POST", "/v1/topics", body)
        log_event("the topics exist")
        (self.directory / "partitions").write_text(str(arguments.partitions))
        files.map_hosts(
            lambda host: files.wait_for_text(host, f"{arguments.run}/bench.log", "steady"),
            arguments.generators,
        )
        log_event("the warm-up of the load has ended")

    def grow_cluster(self):
        """Returns the nodes of the new groups."""
        group_count = self.arguments.groups + self.arguments.added_groups
        old_group_ids = {group["id"] for group in self.get_status()["groups"]}
        self.begin_phase("grow")
        node_count = 3 * group_count
        self.wait_until(f"{node_count} nodes run", lambda: len(self.list_nodes("up", "degraded")) >= node_count)
        self.run_operation({"type": "resize", "groups": group_count})
        new_groups = [group for group in self.get_status()["groups"] if group["id"] not in old_group_ids]
        return [node_id for group in new_groups for node_id in group["voters"]]

    def wait_for_failure(self, request):
        """The failure is the operator's, because it depends on the machines."""
        return self.wait_for_event("failure", f"a node is down; {request}", lambda: self.list_nodes("down"))

    def wait_for_lost_leader(self, status, excluded_node_ids=()):
        """Returns the lost node, whose group has no voter of the catalog."""
        leader_id = next(
            group["leader"]
            for group in status["groups"][::-1]
            if {*status["catalog"]["voters"], *excluded_node_ids}.isdisjoint(group["voters"])
        )
        host = next(node["host"] for node in status["nodes"] if node["id"] == leader_id)
        return self.wait_for_failure(f"switch off {host}")[0]

    def wait_for_event(self, phase_name, description, get_result):
        """Begins a phase that lasts for --phase-seconds after the operator has caused an event."""
        self.begin_phase(phase_name)
        result = self.wait_until(description, get_result)
        self._hold_start_time = time.time()
        return result


def run_steady(driver):
    driver.begin_phase("baseline")


def run_failover(driver):
    driver.begin_phase("baseline")
    driver.wait_for_lost_leader(driver.get_status())


def run_growth(driver):
    driver.run_operation({"type": "rebalance"})
    driver.begin_phase("baseline")
    added_node_ids = driver.grow_cluster()
    driver.begin_phase("grown")
    return added_node_ids


def run_season(driver):
    """Needs two spare nodes beyond those of the added groups."""
    added_node_ids = run_growth(driver)
    status = driver.get_status()
    lost_node = driver.wait_for_lost_leader(status, added_node_ids)
    driver.begin_phase("replace")
    # The catalog's additional voters take the empty nodes.
    data_node_ids = {node_id for group in status["groups"] for node_id in group["voters"]}
    spare_node = min(
        driver.list_nodes("up"),
        key=lambda node: (node["zone"] != lost_node["zone"], node["id"] in data_node_ids, node["replica_count"]),
    )
    driver.run_operation({"type": "replace_node", "node": lost_node["id"], "with_node": spare_node["id"]})
    driver.begin_phase("retire-catalog")
    driver.run_operation({"type": "retire_nodes", "nodes": [driver.get_status()["catalog"]["leader"]]})
    driver.begin_phase("shrink")
    driver.run_operation({"type": "resize", "groups": driver.arguments.groups, "retire_nodes": added_node_ids})
    driver.begin_phase("shrunk")


def run_outages(driver):
    status = driver.get_status()
    leader_ids = {group["leader"] for group in status["groups"]}
    zone = statistics.mode(node["zone"] for node in status["nodes"] if node["id"] in leader_ids)
    driver.wait_for_event(
        "zone-loss",
        f"{zone} is down; cut it off",
        lambda: all(node["zone"] != zone for node in driver.list_nodes("up", "degraded")),
    )
    driver.wait_for_event("zone-return", f"{zone} is up; reconnect it", lambda: not driver.list_nodes("down"))
    terms = {group["id"]: group["term"] for group in driver.get_status()["groups"]}
    driver.wait_for_event(
        "power-loss",
        "every group has a new leader; cut the power of all servers, and start them again",
        lambda: all(group["leader"] and group["term"] > terms[group["id"]] for group in driver.get_status()["groups"]),
    )


def run_season_with_outages(driver):
    run_season(driver)
    run_outages(driver)


def run_mass_failure(driver):
    driver.begin_phase("baseline")
    driver.grow_cluster()
    driver.begin_phase("grown")
    groups = driver.get_status()["groups"]
    driver.wait_for_failure("switch off a tenth of the machines, all of one zone")
    driver.begin_phase("degraded")
    down_ids = {node["id"] for node in driver.list_nodes("down")}
    driver.record_figures(down_node_ids=sorted(down_ids))
    log_event(
        f"down_node_count={len(down_ids)} "
        f"lost_leader_count={sum(group['leader'] in down_ids for group in groups)} "
        f"leaderless_group_count={sum(group['leader'] is None for group in driver.get_status()['groups'])}"
    )


SCENARIOS = {
    "steady": run_steady,
    "failover": run_failover,
    "growth": run_growth,
    "season": run_season,
    "season-with-outages": run_season_with_outages,
    "mass-failure": run_mass_failure,
}


def run_scenario(arguments):
    """on one machine: runs a scenario, and prints the report"""
    driver = Driver(arguments)
    try:
        driver.start_load()
        SCENARIOS[arguments.scenario](driver)
    finally:
        driver.begin_phase("end")
    report.print_report(arguments)
