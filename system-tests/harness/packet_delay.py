"""Delays packets with a TUN device, because not every kernel has the netem queue."""

import fcntl
import itertools
import os
import queue
import struct
import time

from harness import network
from harness.support import start_thread

DEVICE_NAME = "delay"
ROUTING_TABLE_ID = 100
TUNSETIFF = 0x400454CA
IFF_TUN, IFF_NO_PI = 0x0001, 0x1000
MAX_PACKET_BYTES = 65_535


def delay_packets(node_ids, delay_seconds):
    """Delays each packet between two of node_ids, until the test exits."""
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    request = struct.pack("16sH22x", DEVICE_NAME.encode(), IFF_TUN | IFF_NO_PI)
    fcntl.ioctl(descriptor, TUNSETIFF, request)
    for name in ("all", DEVICE_NAME):
        network.run_command("sh", "-c", f"echo 0 >/proc/sys/net/ipv4/conf/{name}/rp_filter")
    network.run_ip_commands(
        f"link set {DEVICE_NAME} up",
        f"route add default dev {DEVICE_NAME} table {ROUTING_TABLE_ID}",
        *(
            f"rule add iif {network.get_namespace(sender_id)} to {network.get_host(receiver_id)}"
            f" table {ROUTING_TABLE_ID}"
            for sender_id, receiver_id in itertools.permutations(node_ids, 2)
        ),
    )
    packets = queue.SimpleQueue()

    def read_packets():
        while packet := os.read(descriptor, MAX_PACKET_BYTES):
            packets.put((time.monotonic() + delay_seconds, packet))

    def write_packets():
        for due_time, packet in iter(packets.get, None):
            time.sleep(max(0, due_time - time.monotonic()))
            os.write(descriptor, packet)

    start_thread(read_packets)
    start_thread(write_packets)
