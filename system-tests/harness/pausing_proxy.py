"""A proxy of an admin port that pauses the node just before a command's request reaches it."""

import contextlib
import select
import socket
import time

from harness import network
from harness.support import check_condition, start_thread

TLS_HANDSHAKE = b"\x16"
TLS_HEADER_BYTES = 5


def split_last_record(data):
    """Splits TLS bytes before their last record."""
    position = 0
    while True:
        length = int.from_bytes(data[position + 3 : position + TLS_HEADER_BYTES], "big")
        if position + TLS_HEADER_BYTES + length >= len(data):
            return data[:position], data[position:]
        position += TLS_HEADER_BYTES + length


class PausingProxy:
    """Forwards every byte, so the request waits in the socket of the paused node."""

    def __init__(self, cluster, node_id):
        self._cluster = cluster
        self._node = cluster.nodes[node_id]
        self._listener = socket.create_server((network.CLIENT_HOST, 0))
        start_thread(self._accept_connections)

    def try_command(self, command_line, other_node_id):
        """The command has the proxy as its first address. A control run pauses the node first."""
        if self._cluster.is_control:
            self._node.pause_process()
        other_address = self._cluster.nodes[other_node_id].get_address("admin")
        proxy_address = f"{network.CLIENT_HOST}:{self._listener.getsockname()[1]}"
        result = self._cluster.try_command(
            f"{command_line} --admin {proxy_address},{other_address}"
        )
        check_condition(self._node.is_paused, "The command did not use its first --admin address")
        return result

    def _accept_connections(self):
        while True:
            start_thread(self._forward_connection, self._listener.accept()[0])

    def _forward_connection(self, client):
        address = self._node.host, self._node.ports["admin"]
        with client, contextlib.suppress(OSError), socket.create_connection(address) as server:
            has_tls = has_server_answered = False
            while True:
                source = select.select([client, server], [], [])[0][0]
                if not (data := source.recv(65536)):
                    return
                if source is server:
                    has_server_answered = True
                elif not self._node.is_paused:
                    has_tls |= data.startswith(TLS_HANDSHAKE)
                    if has_tls and has_server_answered:
                        data = self._finish_handshake(client, server, data)
                        self._node.pause_process()
                    elif data.startswith(b"POST"):
                        self._node.pause_process()
                (client if source is server else server).sendall(data)

    def _finish_handshake(self, client, server, data):
        """Forwards all but the last record of the first request, and returns that record."""
        while select.select([client], [], [], 1)[0] and (chunk := client.recv(65536)):
            data += chunk
        handshake, last_record = split_last_record(data)
        server.sendall(handshake)
        time.sleep(1)
        return last_record
