"""A round-trip delay on the Kafka connections between the clients and the nodes."""

from harness import network, packet_delay
from harness.node import PORTS


def delay_client_packets(round_trip_seconds):
    """Delays both directions until the test exits. Peer and admin connections are not delayed."""
    packet_delay.delay_packets([], round_trip_seconds / 2)
    device, table_id, port = packet_delay.DEVICE_NAME, packet_delay.ROUTING_TABLE_ID, PORTS["kafka"]
    network.run_command("sh", "-c", f"echo 1 >/proc/sys/net/ipv4/conf/{device}/accept_local")
    # The kernel does not forward a packet for which it has already found a socket.
    network.run_command("sh", "-c", "echo 0 >/proc/sys/net/ipv4/ip_early_demux")
    network.run_ip_commands(
        f"address add {network.CLIENT_HOST}/32 dev {device}",
        f"rule add priority 1 iif {device} table local",
        f"rule add priority 2 iif {device} table main",
        f"rule add priority 3 iif lo ipproto tcp dport {port} table {table_id}",
        f"rule add priority 4 ipproto tcp sport {port} table {table_id}",
        "rule add priority 5 table local",
        "rule delete priority 0",
    )
