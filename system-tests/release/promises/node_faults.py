"""The faults of one cluster. Each inject_* method returns when its fault has ended."""

import random
import signal
import time

from harness import faults, network
from harness.admin import AdminClient
from harness.case_cluster import CaseCluster
from harness.machine import Machine
from harness.support import log_event, wait_until
from history import TOPIC, Outage, Recorder

RECOVERY_TIMEOUT_SECONDS = 120
OUTAGE_SECONDS = 8
# A status counts a killed node as up and current for at most this long.
STATUS_DELAY_SECONDS = 2


class NodeFaults:
    def __init__(self, cluster: CaseCluster, recorder: Recorder, generator: random.Random) -> None:
        self._cluster = cluster
        self._recorder = recorder
        self._generator = generator
        self.admin = AdminClient(
            lambda: cluster.list_addresses("admin"), tls_context=cluster.create_tls_context("admin")
        )

    def wait_for_redundancy(self) -> None:
        """The failure model allows no second disk fault in a group before the first is repaired."""

        def is_repaired() -> bool:
            for node in list(self._cluster.nodes.values()):
                node.check_process()
            status = self.admin.get_status()
            groups = [status["catalog"], *status["groups"]]
            is_full = all(len(group["voters"]) == 3 for group in groups)
            return status["healthy"] and is_full and not any(g["learners"] for g in groups)

        for node_id in self._cluster.list_running_ids():
            self._cluster.nodes[node_id].wait_until_live()
        time.sleep(STATUS_DELAY_SECONDS)
        wait_until("all voters are current", is_repaired, RECOVERY_TIMEOUT_SECONDS, 0.3)

    def copy_directories(self, node: Machine) -> None:
        with faults.pause_node(node):
            for directory in (node.data_directory, node.state_directory):
                faults.replace_directory(directory.with_suffix(".copy"), directory)

    def _choose_leader_id(self) -> int:
        def list_leader_ids() -> list[int]:
            status = self.admin.get_status()
            return [g["leader"] for g in [status["catalog"], *status["groups"]] if g["leader"]]

        return self._generator.choice(wait_until("a group has a leader", list_leader_ids, 30))

    def _list_other_ids(self, node_ids: list[int]) -> list[int]:
        return [node_id for node_id in self._cluster.nodes if node_id not in node_ids]

    def _hold_fault(self) -> None:
        time.sleep(self._generator.uniform(1, 5))

    def _restart_nodes(self, node_ids: list[int]) -> None:
        with faults.kill_nodes(self._cluster, node_ids):
            self._hold_fault()

    def inject_leader_kill(self) -> None:
        self._restart_nodes([self._choose_leader_id()])

    def inject_cluster_reboot(self) -> None:
        node_ids = self._cluster.list_running_ids()
        with faults.kill_nodes(self._cluster, node_ids):
            for node_id in node_ids:
                self._cluster.nodes[node_id].change_boot_id()

    def inject_leader_stop(self) -> None:
        node_id = self._choose_leader_id()
        log_event(f"stop: {node_id=}")
        self._cluster.stop_nodes([node_id], signal.SIGTERM)
        self._cluster.start_node(node_id)

    def inject_leader_pause(self) -> None:
        with faults.pause_node(self._cluster.nodes[self._choose_leader_id()]):
            self._hold_fault()

    def inject_leader_isolation(self) -> None:
        """Clients still reach the leader."""
        node_ids = [self._choose_leader_id()]
        rules = network.create_partition_rules(node_ids, self._list_other_ids(node_ids))
        with faults.drop_packets(rules):
            self._hold_fault()

    def inject_one_way_loss(self) -> None:
        node_ids = [self._choose_leader_id()]
        sides = self._generator.sample([node_ids, self._list_other_ids(node_ids)], 2)
        with faults.drop_packets([network.create_drop_rule(*sides)]):
            self._hold_fault()

    def inject_split_and_kill(self) -> None:
        running_ids = self._cluster.list_running_ids()
        node_ids = self._generator.sample(running_ids, len(running_ids) // 2)
        killed_id = self._choose_leader_id()
        rules = network.create_partition_rules(node_ids, self._list_other_ids(node_ids))
        with faults.drop_packets(rules):
            time.sleep(1)
            self._restart_nodes([killed_id])

    def inject_majority_loss(self) -> None:
        """Cuts the links between the voters of one group. No operation may be running."""
        groups = self.admin.get_status()["groups"]
        partitions = self.admin.execute_request("GET", f"/v1/topics/{TOPIC}")["partitions"]
        voter_ids = self._generator.choice(groups)["voters"]
        shared_counts = {g["id"]: len(set(g["voters"]) & set(voter_ids)) for g in groups}
        with faults.drop_packets([network.create_drop_rule(voter_ids, voter_ids)]):
            start_time = time.monotonic()
            time.sleep(OUTAGE_SECONDS)
            outage = Outage(
                start_time,
                time.monotonic(),
                [entry["index"] for entry in partitions if shared_counts[entry["group"]] == 3],
                [entry["index"] for entry in partitions if shared_counts[entry["group"]] < 3],
            )
        self._recorder.record_event(outage)

    def inject_empty_disk(self) -> None:
        node = self._cluster.nodes[self._choose_leader_id()]
        with faults.kill_nodes(self._cluster, [node.node_id]):
            faults.replace_directory(node.data_directory)

    def inject_empty_machine(self) -> None:
        node = self._cluster.nodes[self._choose_leader_id()]
        with faults.kill_nodes(self._cluster, [node.node_id]):
            node.erase_directories("data", "state")
            node.change_boot_id()

    def inject_old_disk(self) -> None:
        self._restore_directories(has_old_state=False)

    def inject_old_machine(self) -> None:
        self._restore_directories(has_old_state=True)

    def _restore_directories(self, has_old_state: bool) -> None:
        """The copy of an initial node predates the revocation and all operations."""
        node = self._cluster.nodes[self._choose_leader_id()]
        if not node.data_directory.with_suffix(".copy").exists():
            self.copy_directories(node)
            self._hold_fault()
        with faults.kill_nodes(self._cluster, [node.node_id]):
            for directory in [node.data_directory, node.state_directory][: 1 + has_old_state]:
                faults.replace_directory(directory, directory.with_suffix(".copy"))
            if has_old_state:
                node.change_boot_id()
