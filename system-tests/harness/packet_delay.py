"""Delays packets with a TUN device, because not every kernel has the netem queue."""

import fcntl
import functools
import itertools
import os
import queue
import random
import struct
import time

from harness import network
from harness.support import start_thread

DEVICE_NAME = "delay"
ROUTING_TABLE_ID = 100
TUNSETIFF = 0x400454CA
IFF_TUN, IFF_NO_PI = 0x0001, 0x1000
MAX_PACKET_BYTES = 65_535
LARGE_MTU_BYTES = 60_000
IP_ADDRESSES = slice(12, 20)
MEAN_STALL_INTERVAL_SECONDS = 1


def raise_mtu(node_id):
    """Must precede the node's connections. Python cannot forward a heavy load in small packets."""
    name = network.get_namespace(node_id)
    network.run_ip_commands(f"link set {name} mtu {LARGE_MTU_BYTES}")
    network.run_ip_commands(f"link set eth0 mtu {LARGE_MTU_BYTES}", namespace=name)


def delay_packets(node_ids, delay_seconds, stall_range_seconds=(0, 0)):
    """Delays each packet between two of node_ids, until the test exits.

    Each direction of a link also stalls about once per second, for a time in stall_range_seconds.
    """
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    request = struct.pack("16sH22x", DEVICE_NAME.encode(), IFF_TUN | IFF_NO_PI)
    fcntl.ioctl(descriptor, TUNSETIFF, request)
    for name in ("all", DEVICE_NAME):
        network.run_command("sh", "-c", f"echo 0 >/proc/sys/net/ipv4/conf/{name}/rp_filter")
    network.run_ip_commands(
        f"link set {DEVICE_NAME} mtu {LARGE_MTU_BYTES} up",
        f"route add default dev {DEVICE_NAME} table {ROUTING_TABLE_ID}",
        *(
            f"rule add iif {network.get_namespace(sender_id)} to {network.get_host(receiver_id)}"
            f" table {ROUTING_TABLE_ID}"
            for sender_id, receiver_id in itertools.permutations(node_ids, 2)
        ),
    )
    queues_by_link = {}

    def read_packets():
        while packet := os.read(descriptor, MAX_PACKET_BYTES):
            link = packet[IP_ADDRESSES]
            if link not in queues_by_link:
                queues_by_link[link] = queue.SimpleQueue()
                start_thread(functools.partial(write_packets, link))
            queues_by_link[link].put((time.monotonic() + delay_seconds, packet))

    def write_packets(link):
        generator, next_stall_time = random.Random(link), 0
        for due_time, packet in iter(queues_by_link[link].get, None):
            if due_time >= next_stall_time:
                due_time += generator.uniform(*stall_range_seconds)
                next_stall_time = due_time + generator.expovariate(1 / MEAN_STALL_INTERVAL_SECONDS)
            if (wait_seconds := due_time - time.monotonic()) > 0:
                time.sleep(wait_seconds)
            os.write(descriptor, packet)

    start_thread(read_packets)
