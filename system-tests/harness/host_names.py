"""A name service for the nodes of a case, in the case's private /etc/hosts."""

import socket

from harness import network

HOSTS_FILE_BYTES = 2048


class NameService:
    """Node N is nodeN.test. A query for an absent name goes to a socket that never answers."""

    def __init__(self, cluster, node_count):
        self._cluster = cluster
        self._hosts_path = cluster.directory / "hosts"
        self._hosts_path.touch()
        network.run_command("mount", "--bind", self._hosts_path, "/etc/hosts")
        self._silent_server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        for node_id in range(1, node_count + 1):
            flags = {"listen-host": "0.0.0.0", "advertised-host": f"node{node_id}.test"}
            cluster.get_node(node_id).flags |= flags
        self._silent_server.bind((network.CLIENT_HOST, 53))
        resolver_path = cluster.directory / "resolv.conf"
        resolver_path.write_text(f"nameserver {network.CLIENT_HOST}\n")
        network.run_command("mount", "--bind", resolver_path, "/etc/resolv.conf")
        self.publish_names()

    def publish_names(self, node_ids=None):
        """Publishes the current addresses of node_ids, by default of all nodes, and no others."""
        nodes = self._cluster.nodes
        text = f"127.0.0.1 localhost {socket.gethostname()}\n" + "".join(
            f"{nodes[node_id].host} {nodes[node_id].flags['advertised-host']}\n"
            for node_id in (nodes if node_ids is None else node_ids)
        )
        # One write of a constant size, so that no reader sees an empty file.
        with self._hosts_path.open("r+") as hosts_file:
            hosts_file.write(text.ljust(HOSTS_FILE_BYTES - 1, "#") + "\n")

    def add_name(self, node):
        """Leaves the published addresses of the other names as they are."""
        with self._hosts_path.open("a") as hosts_file:
            print(node.host, node.flags["advertised-host"], file=hosts_file)

    def rotate_addresses(self):
        """Gives three nodes each other's addresses, or in a control run unused ones."""
        for node_id, node in self._cluster.nodes.items():
            host_id = node_id + 10 if self._cluster.is_control else node_id % 3 + 1
            node.set_host(network.get_host(host_id))
