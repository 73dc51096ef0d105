"""Restores of a voter whose disk has one of only two copies of acknowledged appends."""

import shutil
import time

from cluster import Cluster, pause_timeouts, wait_until
from operations import Operator

LAG_SECONDS = 1.5
# Several election timeouts, in which a restored voter could elect the lagging one.
ELECTION_SECONDS = 2.5
RESTART_COUNT = 2


class RestoreFaultInjector:
    """Restores one node repeatedly from a backup that predates all of its groups."""

    def __init__(self, cluster: Cluster, operator: Operator) -> None:
        self._cluster = cluster
        self._operator = operator
        self._backup = cluster.directory.with_name("backups") / "without-groups"
        self._node_id = 0

    def restore_old_data_without_state(self) -> str:
        return self._restore_voter(deleted_names=["data", "state"], restored_names=["data"])

    def restore_old_data_keeping_state(self) -> str:
        return self._restore_voter(deleted_names=["data"], restored_names=["data"])

    def restore_old_data_and_state(self) -> str:
        names = ["data", "state"]
        return self._restore_voter(deleted_names=names, restored_names=names)

    def _restore_voter(self, deleted_names: list[str], restored_names: list[str]) -> str:
        group = self._find_group() or self._create_group()
        node_id = self._node_id
        # The lagging voter is a follower, so the other two continue to commit without an election.
        lagging_id, holder_id = sorted(
            set(group["voters"]) - {node_id}, key=lambda voter: voter == group["leader"]
        )
        self._cluster.kill_nodes([lagging_id])
        time.sleep(LAG_SECONDS)
        # A rollback of both directories is in the failure model only while the other holder runs.
        stops_holder = "state" not in restored_names
        # The group can lack a majority until the last start, however long the starts take.
        with pause_timeouts():
            self._cluster.kill_nodes([node_id, holder_id] if stops_holder else [node_id])
            node_directory = self._cluster.get_data_directory(node_id).parent
            for name in deleted_names:
                shutil.rmtree(node_directory / name)
            for name in restored_names:
                shutil.copytree(self._backup / name, node_directory / name)
            if stops_holder:
                self._cluster.start_node(lagging_id)
            for start_index in range(1 + RESTART_COUNT):
                if start_index:
                    self._cluster.kill_nodes([node_id])
                self._cluster.start_node(node_id)
                time.sleep(ELECTION_SECONDS if stops_holder else 0.5)
            self._cluster.start_node(holder_id if stops_holder else lagging_id)
        return f"{node_id=} {lagging_id=} {holder_id=} group_id={group['id']}"

    def _find_group(self) -> dict | None:
        groups = self._operator.get_status()["groups"]
        return next((g for g in reversed(groups) if self._node_id in g["voters"]), None)

    def _create_group(self) -> dict:
        """Adds a node, backs it up, and adds a group, which is placed on the emptiest nodes."""
        self._node_id = self._cluster.add_node()
        shutil.rmtree(self._backup, ignore_errors=True)
        self._cluster.create_backup(self._node_id, self._backup)
        group_count = len(self._operator.get_status()["groups"]) + 1
        spec = {"type": "resize", "groups": group_count}
        self._operator.wait_for_operation(self._operator.submit_operation(spec))
        return wait_until(self._find_group, f"a group with node_id={self._node_id}")
