"""Server processes that start from configuration files, as in docs/installation.md."""

from harness.support import check_condition, wait_until

from .archive import format_configuration
from .installation import PEER_PORT_OFFSET

TIMEOUT_SECONDS = 120


class Servers:
    """Node ID has the files node-ID.properties and node-ID.log, and the host name host-ID."""

    def __init__(self, installation, root):
        self._installation = installation
        self._root = root
        self._processes = {}

    def list_running_nodes(self):
        return sorted(self._processes)

    def install_nodes(self, node_ids):
        """They join the first three running nodes, or each other if there are none."""
        join_node_ids = self.list_running_nodes()[:3] or node_ids
        for node_id in node_ids:
            self.write_configuration(node_id, join_node_ids)
        self.start_nodes(node_ids)

    def write_configuration(self, node_id, join_node_ids):
        installation = self._installation
        join = installation.format_addresses(join_node_ids, PEER_PORT_OFFSET)
        text = format_configuration(
            installation, self._root, node_id, join=join, host=f"host-{node_id}"
        )
        (installation.directory / f"node-{node_id}.properties").write_text(text)

    def start_nodes(self, node_ids):
        """Returns at once, as 'systemctl start' does."""
        for node_id in node_ids:
            self._processes[node_id] = self._installation.start_command(
                f"server --config node-{node_id}.properties", f"node-{node_id}.log"
            )

    def stop_nodes(self, node_ids):
        for node_id in node_ids:
            self._processes[node_id].terminate()
        for node_id in node_ids:
            exit_status = self._processes.pop(node_id).wait(TIMEOUT_SECONDS)
            check_condition(
                exit_status == 0, f"SIGTERM gave node {node_id} exit_status={exit_status}"
            )

    def get_states(self):
        return {
            node["id"]: node["state"] for node in self._installation.run_json("status")["nodes"]
        }

    def wait_for_state(self, node_ids, expected_state):
        def have_state():
            states = self.get_states()
            return all(states.get(node_id) == expected_state for node_id in node_ids)

        wait_until(
            f"nodes {node_ids} are {expected_state}",
            have_state,
            TIMEOUT_SECONDS,
            interval_seconds=1,
        )
