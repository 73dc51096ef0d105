"""The record of all clients holds through one fault per operation, also in an upgrade."""

import json
import random
import re
import time

from cases.mirrors import create_standby, start_mirror
from cases.request_history import (
    PARTITION_COUNT,
    RequestHistory,
    find_violations,
    get_latest_values,
    read_topic,
)
from cases.restore_clocks import FAKETIME_LIBRARY
from harness import faults, network, packet_delay, releases, wire
from harness.admin import AdminClient, RequestRefused
from harness.promise import check_equal, mark_slow
from harness.support import LAUNCHER, log_event, wait_until

# The standby has the IDs 11 to 13.
SPARE_NODE_IDS = range(21, 40)
FAULTS = ["kill", "pause", "isolate", "one_way", "stop", "erase", "kill_two", "kill_all", "link"]
FAULTS += ["reboot", "snapshot"]
CLOCK_OFFSETS_SECONDS = [0, 40 * 86_400, -40 * 86_400, 3600, -3600, 400 * 86_400]


class FaultRun:
    def __init__(self, cluster, arguments):
        self.cluster, self.arguments = cluster, arguments
        self.random = random.Random(arguments.seed)
        self.node_ids = [1, 2, 3, 4, 5]
        self.previous_ids = set()
        self.history = RequestHistory(cluster)
        self.admin = AdminClient(lambda: cluster.list_addresses("admin"), 60)
        self.violations = {}
        self._spare_ids = iter(SPARE_NODE_IDS)
        self._faults = []

    def prepare_node(self, node_id, is_previous):
        node = self.cluster.get_node(node_id)
        node.launcher_command = [LAUNCHER]
        self.previous_ids.discard(node_id)
        if is_previous:
            releases.select_previous_release(self.cluster, [node_id], 4)
            self.previous_ids.add(node_id)
        if self.arguments.clocks:
            self.set_clock(node_id)
            node.launcher_command[:0] = [
                "env",
                f"LD_PRELOAD={FAKETIME_LIBRARY}",
                f"FAKETIME_TIMESTAMP_FILE={node.log_path}.clock",
                "FAKETIME_CACHE_DURATION=1",
                "FAKETIME_DONT_FAKE_MONOTONIC=1",
                "FAKETIME_FORCE_MONOTONIC_FIX=0",
                "NO_FAKE_STAT=1",
            ]

    def set_clock(self, node_id):
        path = self.cluster.directory / f"node-{node_id}.log.clock"
        path.with_suffix(".new").write_text(f"{self.random.choice(CLOCK_OFFSETS_SECONDS):+d}\n")
        path.with_suffix(".new").replace(path)

    def start_load(self, is_previous):
        cluster = self.cluster
        if self.arguments.delay_ms:
            node_ids = [*self.node_ids, *SPARE_NODE_IDS[:8]]
            packet_delay.delay_packets(node_ids, self.arguments.delay_ms / 1000, (0, 0.05))
        for node_id in self.node_ids:
            self.prepare_node(node_id, is_previous)
        cluster.initialize(5, 2)
        self.history.recreates_topics = not is_previous
        self.history.start_clients()
        if self.arguments.expiry:
            self.history.start_short_lived_producers()
            appends = self.history.appends
            wait_until(
                "producers expire", lambda: any("second" in a.value for a in appends), 150, 2
            )
        if self.arguments.copies:
            self.standby = create_standby(cluster, 1)
            self.mirror = start_mirror(cluster, self.standby, "--topic auth keys")
            with (cluster.directory / "backup.log").open("a") as log:
                command_line = f"backup {cluster.directory}/target --follow"
                self.backup = cluster.start_command(command_line, stdout=log, stderr=log)
            cluster.before_kill.callback(self.backup.kill)
        time.sleep(10)

    def choose_operation(self, status):
        group_ids = [group["id"] for group in status["groups"]]
        kind = self.random.choice(["move", "move", "resize", "resize", "replace"])
        if kind == "resize":
            group_count = self.random.choice([n for n in (1, 2, 3) if n != len(group_ids)])
            return {"type": "resize", "groups": group_count, "retire_nodes": []}
        if kind == "replace":
            node_id, successor_id = self.random.choice(self.node_ids), next(self._spare_ids)
            self.prepare_node(successor_id, node_id in self.previous_ids)
            self.cluster.add_nodes([successor_id])
            self.node_ids.append(successor_id)
            return {"type": "replace_node", "node": node_id, "with_node": successor_id}
        partitions = [f"auth:{index}" for index in self.random.sample(range(PARTITION_COUNT), 4)]
        partitions += ["keys:0", *wire.OFFSETS_PARTITIONS]
        return {"type": "move", "partitions": partitions, "to_group": self.random.choice(group_ids)}

    def inject_fault(self, fault, status):
        cluster, generator = self.cluster, self.random
        leader_ids = [group["leader"] for group in [status["catalog"], *status["groups"]]]
        node_id = generator.choice([i for i in leader_ids if i in self.node_ids] or self.node_ids)
        other_ids = [other_id for other_id in self.node_ids if other_id != node_id]
        log_event(f"FAULT {fault}: node_id={node_id} previous_release={self.previous_ids}")
        stopped_ids = {
            "kill_two": [node_id, generator.choice(other_ids)],
            "kill_all": self.node_ids,
        }.get(fault, [node_id] if fault in ("kill", "stop", "erase", "reboot", "snapshot") else [])
        node, snapshot_directory = cluster.nodes[node_id], cluster.directory / "snapshot"
        if fault == "snapshot":
            node.pause_process()
            faults.replace_directory(snapshot_directory, node.directory)
            node.resume_process()
            time.sleep(3)
        (cluster.stop_nodes if fault == "stop" else cluster.kill_nodes)(stopped_ids)
        if fault == "snapshot":
            faults.replace_directory(node.directory, snapshot_directory)
        if fault in ("reboot", "snapshot"):
            node.change_boot_id()
        elif fault == "erase":
            cluster.nodes[node_id].erase_directories("data", "state")
        elif fault == "pause":
            cluster.nodes[node_id].pause_process()
        elif fault in ("isolate", "link"):
            cluster.cut_links([node_id], other_ids[:2] if fault == "link" else other_ids)
        elif fault == "one_way":
            network.set_rules([network.create_drop_rule(other_ids, [node_id])])
        time.sleep(generator.uniform(1, 4))
        network.set_rules([])
        if fault == "pause":
            cluster.nodes[node_id].resume_process()
        cluster.start_nodes(stopped_ids)

    def run_round(self, has_fault=True):
        cluster = self.cluster
        status = self.admin.wait_until_healthy(120)
        spec, start_time = self.choose_operation(status), time.monotonic()
        log_event(f"OPERATION {str(spec)[:100]}")
        try:
            operation_id = self.admin.submit_operation(spec, 10)
        except RequestRefused as refusal:
            log_event(f"refused: {refusal}")
            return
        if has_fault and not cluster.is_control:
            self._faults = self._faults or self.random.sample(FAULTS, len(FAULTS))
            time.sleep(self.random.uniform(0, 0.6))
            for node_id in self.node_ids if self.arguments.clocks else []:
                self.set_clock(node_id)
            self.inject_fault(self._faults.pop(), status)
        operation = self.admin.wait_for_operation(operation_id, 120)
        if operation["state"] != "succeeded":
            self.violations[f"SH1 operation {operation_id}"] = operation
        elif spec["type"] == "replace_node":
            cluster.kill_nodes([spec["node"]])
            self.node_ids.remove(spec["node"])
            self.previous_ids.discard(spec["node"])
        status = self.admin.wait_until_healthy(120)
        if any(len(group["voters"]) != 3 for group in status["groups"]):
            self.violations["FEN2"] = status["groups"]
        latencies = {}
        for append in self.history.appends:
            if append.end_time > start_time and not append.error:
                client, seconds = append.value.split("-")[0], append.end_time - append.start_time
                latencies[client] = max(latencies.get(client, 0), round(seconds, 1))
        log_event(f"round: seconds={time.monotonic() - start_time:.1f} max_latency={latencies}")
        check_equal(cluster.list_exited_ids(), [])

    def restart_node(self, node_id, is_previous):
        log_event(f"RESTART node_id={node_id} is_previous={is_previous}")
        self.random.choice([self.cluster.stop_nodes, self.cluster.kill_nodes])([node_id])
        self.prepare_node(node_id, is_previous)
        self.cluster.start_nodes([node_id])

    def check_copies(self):
        cluster, standby = self.cluster, self.standby
        exit_statuses = self.mirror.poll(), self.backup.poll()
        if exit_statuses != (None, None):
            self.violations["MIR6 BAK8 exits"] = exit_statuses
        self.backup.kill()
        cluster.run_command(f"backup {cluster.directory}/target")
        standby.run_command(f"mirror promote --source {cluster.get_bootstrap()} --topic auth keys")

        def read_state(site):
            key_values = get_latest_values(read_topic(site, "keys", 1)[0].values())
            return read_topic(site, "auth", PARTITION_COUNT), key_values

        expected = read_state(cluster)
        if read_state(standby) != expected:
            self.violations["MIR1"] = "the mirror differs"
        for topic in ("auth", "keys"):
            standby.run_command(f"topic delete {topic} --yes")
        standby.run_command(f"restore {cluster.directory}/target")
        if read_state(standby) != expected:
            self.violations["BAK3 RS1"] = "the restore differs"

    def check_history(self):
        time.sleep(3)
        self.history.stop_clients()
        (self.cluster.directory / "appends.json").write_text(json.dumps(self.history.appends))
        log_event(f"clock_difference={time.time() - time.monotonic():.3f}")
        self.violations |= find_violations(self.history)
        log_event(f"violations={self.violations}")
        if self.arguments.copies:
            self.check_copies()
        for node in self.cluster.nodes.values():
            for line in {
                re.sub(r"\d+", "N", line)[:200] for line in node.find_log_lines(" ERROR ")
            }:
                log_event(f"node {node.node_id}: {line}")
        check_equal(self.violations, {})


@mark_slow
def test_faults_during_operations(cluster, create_arguments):
    arguments = create_arguments(seed=1, duration=180, delay_ms=0, clocks=0, copies=0, expiry=0)
    run = FaultRun(cluster, arguments)
    run.start_load(is_previous=False)
    deadline = time.monotonic() + arguments.duration
    try:
        run.run_round(has_fault=False)
        while time.monotonic() < deadline:
            run.run_round()
    finally:
        run.check_history()


@mark_slow
def test_faults_during_upgrade(cluster, create_arguments):
    """After `duration` seconds, the remaining nodes are upgraded without further faults."""
    arguments = create_arguments(seed=1, duration=300, delay_ms=0, clocks=0, copies=0, expiry=0)
    run = FaultRun(cluster, arguments)
    run.start_load(is_previous=True)
    deadline, has_rolled_back = time.monotonic() + arguments.duration, False
    try:
        while run.previous_ids:
            node_id = run.random.choice(sorted(run.previous_ids))
            run.restart_node(node_id, is_previous=False)
            if time.monotonic() < deadline:
                run.run_round()
            if len(run.previous_ids) <= 3 and not has_rolled_back and node_id in run.node_ids:
                has_rolled_back = True
                run.restart_node(node_id, is_previous=True)
                run.run_round()
            run.admin.wait_until_healthy(120)
        cluster.run_command("upgrade finish --yes")
        releases.check_format_version(cluster, 5)
        run.history.recreates_topics = True
        run.run_round()
    finally:
        run.check_history()
