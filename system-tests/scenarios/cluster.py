"""The cluster of a scenario. Its admin client retries, and its nodes must not exit."""

import shutil

from harness.admin import AdminClient
from harness.launcher import Launcher
from harness.node import PORTS, Node
from harness.produce import NO_ERROR, send_produce_request
from harness.support import LAUNCHER, log_event, wait_until


class Cluster:
    """An initialized cluster. Only the thread that creates it may change it."""

    def __init__(self, directory, node_count, group_count):
        self._directory = directory
        self._last_node_id = node_count
        self.peer_port = PORTS["peer"]
        self.nodes = {node_id: Node(node_id, directory) for node_id in range(1, node_count + 1)}
        self.admin = AdminClient(lambda: self.list_addresses("admin"))
        for node_id in self.nodes:
            self.start_node(node_id)
        for node in self.nodes.values():
            node.wait_until_live()
        Launcher(LAUNCHER).run_command(
            "init",
            f"--admin={','.join(self.list_addresses('admin'))}",
            f"--groups={group_count}",
            f"--expected-nodes={node_count}",
            "--timeout=2m",
        )
        self.admin.wait_until_healthy(60)
        log_event(f"cluster started: node_count={node_count} group_count={group_count}")

    def list_addresses(self, port_name):
        return [node.get_address(port_name) for node in list(self.nodes.values())]

    def start_node(self, node_id):
        self.nodes[node_id].start_process(self.list_addresses("peer"))

    def add_node(self):
        self._last_node_id += 1
        self.nodes[self._last_node_id] = Node(self._last_node_id, self._directory)
        self.start_node(self._last_node_id)
        return self._last_node_id

    def destroy_node(self, node_id):
        node = self.nodes.pop(node_id)
        node.kill_process()
        shutil.rmtree(node.directory)

    def check_processes(self):
        for node in self.nodes.values():
            node.check_process()

    def list_separate_groups(self):
        """Returns the groups that share no node with the catalog."""
        status = self.admin.wait_until_healthy(60)
        catalog_ids = set(status["catalog"]["voters"])
        return [group for group in status["groups"] if catalog_ids.isdisjoint(group["voters"])]

    def destroy_nodes(self):
        for node_id in list(self.nodes):
            self.destroy_node(node_id)

    def create_topic(self, name, partition_count, group_ids):
        """Puts partition INDEX into group_ids[INDEX % len(group_ids)]."""
        body = {"names": [name], "partition_count": partition_count}
        self.admin.execute_request("POST", "/v1/topics", body)
        for first_index, group_id in enumerate(group_ids):
            partitions = [
                f"{name}:{index}" for index in range(first_index, partition_count, len(group_ids))
            ]
            self.admin.run_operation(
                {"type": "move", "partitions": partitions, "to_group": group_id}
            )

    def append_record(self, node_id, topic, partition_index, value):
        address = self.nodes[node_id].get_address("kafka")
        return send_produce_request(address, topic, partition_index, value.encode())

    def wait_for_append(self, node_ids, topic, partition_index, value):
        """Tries each node until one acknowledges value. Returns that node's ID and the offset."""

        def try_nodes():
            for node_id in node_ids:
                result = self.append_record(node_id, topic, partition_index, value)
                if result.error_code == NO_ERROR:
                    return node_id, result.offset
            return None

        description = f"one of nodes {node_ids} takes an append to {topic}:{partition_index}"
        return wait_until(description, try_nodes, 30, interval_seconds=0.01)

    def read_records(self, topic, partition_index):
        bootstrap_flag = f"--bootstrap={','.join(self.list_addresses('kafka'))}"
        output = Launcher(LAUNCHER).run_command(
            "read", bootstrap_flag, f"{topic}:{partition_index}"
        )
        return output.splitlines()
