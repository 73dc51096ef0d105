"""One network namespace per node, routed through the namespace of the test."""

import collections
import contextlib
import ctypes
import getpass
import os
import re
import subprocess
import time

# The test is the router, and also the address of every client.
CLIENT_ID = 254
CLIENT_HOST = f"192.0.2.{CLIENT_ID}"

MAX_SHORT_PACKET_BYTES = 200


def get_isolation_prefix():
    """Returns the prefix that runs a command in new network, mount and PID namespaces.

    The kernel then removes every process, interface and filter when the command ends, however it
    ends, and no packet can leave the test. Process 1 is a shell, which reaps the detached nodes of
    `flotilla local`.
    """
    user_flags = [] if os.geteuid() == 0 else ["--map-root-user"]
    flags = ["--net", "--pid", "--mount-proc", "--kill-child", *user_flags]
    return ["unshare", *flags, "sh", "-c", '"$@"; exit', "sh"]


def set_up_router():
    """Prepares new namespaces for the nodes."""
    if os.getpid() != 2:
        raise RuntimeError(f"Expected process 2 of private namespaces: pid={os.getpid()}")
    # A JVM names its file here by its process ID, which repeats in other namespaces. It reports a
    # collision on standard output, where tests expect only its results.
    performance_data_directory = f"/tmp/hsperfdata_{getpass.getuser()}"
    os.makedirs(performance_data_directory, mode=0o755, exist_ok=True)
    for path in ("/run", "/dev/shm", performance_data_directory):
        run_command("mount", "-t", "tmpfs", "tmpfs", path)
    run_ip_commands("link set lo up")
    run_command("sh", "-c", "echo 1 >/proc/sys/net/ipv4/ip_forward")


def set_last_process_id(process_id):
    """jcmd finds a JVM by a socket in /tmp that is named by a process ID, which others repeat."""
    run_command("sh", "-c", f"echo {process_id} >/proc/sys/kernel/ns_last_pid")


def run_command(*command, input_text=None):
    return subprocess.run(
        command, input=input_text, text=True, check=True, stdout=subprocess.PIPE
    ).stdout


def run_ip_commands(*commands, namespace=None):
    flags = ["-netns", namespace] if namespace else []
    run_command("ip", *flags, "-batch", "-", input_text="\n".join(commands))


def get_host(node_id):
    return f"192.0.2.{node_id}"


def get_namespace(node_id):
    return f"flotilla{node_id}"


def get_command_prefix(node_id):
    """Returns the prefix of a command that runs in the node's network namespace."""
    return ["nsenter", f"--net=/run/netns/{get_namespace(node_id)}"]


@contextlib.contextmanager
def enter_namespace(node_id):
    """Creates this thread's sockets on the node's machine, where no rule applies to them."""
    set_namespace = ctypes.CDLL(None).setns
    with open("/proc/self/ns/net") as own, open(f"/run/netns/{get_namespace(node_id)}") as other:
        set_namespace(other.fileno(), 0)
        try:
            yield
        finally:
            set_namespace(own.fileno(), 0)


def create_namespace(node_id):
    name = get_namespace(node_id)
    run_ip_commands(
        f"netns add {name}",
        f"link add {name} type veth peer name eth0 netns {name}",
        f"link set {name} up",
        f"address add {CLIENT_HOST}/32 dev {name}",
    )
    run_ip_commands("link set lo up", "link set eth0 up", namespace=name)
    assign_host(node_id, get_host(node_id))


def assign_host(node_id, host):
    """Makes host the node's only address, and routes it there even if another node has it."""
    name = get_namespace(node_id)
    run_ip_commands(f"route replace {host}/32 dev {name}")
    run_ip_commands(
        "address flush dev eth0",
        f"address add {host}/32 dev eth0",
        f"route replace default via {CLIENT_HOST} dev eth0 onlink",
        namespace=name,
    )


def cap_link(node_id, megabits_per_second):
    """Caps both directions of the node's link, each with a queue of 20 ms."""
    queue = f"root tbf rate {megabits_per_second}mbit burst 64k latency 20ms".split()
    run_command("tc", "qdisc", "replace", "dev", get_namespace(node_id), *queue)
    run_command(*get_command_prefix(node_id), "tc", "qdisc", "replace", "dev", "eth0", *queue)


def create_drop_rule(sender_ids, receiver_ids, condition=""):
    """Returns a rule that drops the packets in one direction that match the nftables condition."""
    senders, receivers = (",".join(map(get_host, ids)) for ids in (sender_ids, receiver_ids))
    return f"ip saddr {{{senders}}} ip daddr {{{receivers}}} {condition} counter drop"


def create_partition_rules(first_ids, second_ids):
    return [create_drop_rule(first_ids, second_ids), create_drop_rule(second_ids, first_ids)]


def count_sent_segments(sender_id, receiver_id, peer_port):
    """Returns the number of data segments that each peer connection has sent, by its local port."""
    command = ["ss", "--net", get_namespace(sender_id), "--tcp", "--info", "--numeric", "--oneline"]
    output = run_command(*command, "dst", f"{get_host(receiver_id)}:{peer_port}")
    matches = re.findall(
        rf"{re.escape(get_host(sender_id))}\]?:(\d+) .* data_segs_out:(\d+)", output
    )
    return collections.Counter({int(port): int(count) for port, count in matches})


def create_entry_drop_rules(leader_id, follower_ids, peer_port):
    """Drops the log entries of an idle group, but not its heartbeats and short requests.

    Heartbeats have their own connection, which is the busiest one while the group is idle. It is
    exempt from the size limit, because TCP can put several heartbeats into one packet.
    """
    rules = []
    for follower_id in follower_ids:
        earlier_counts = count_sent_segments(leader_id, follower_id, peer_port)
        time.sleep(0.5)
        counts = count_sent_segments(leader_id, follower_id, peer_port) - earlier_counts
        heartbeat_port = max(counts, key=counts.get)
        condition = f"tcp sport != {heartbeat_port} ip length > {MAX_SHORT_PACKET_BYTES}"
        rules.append(create_drop_rule([leader_id], [follower_id], condition))
    return rules


def set_rules(rules):
    """Replaces all rules atomically. Without rules, the network is healed."""
    chains = [
        f"chain {hook}_filter {{\ntype filter hook {hook} priority 0\n" + "\n".join(rules) + "\n}"
        for hook in ("prerouting", "output")
    ]
    run_command(
        "nft",
        "-f",
        "-",
        input_text="\n".join(["flush ruleset", "table ip faults {", *chains, "}\n"]),
    )


def has_dropped_packets():
    lines = run_command("nft", "list", "ruleset").splitlines()
    return any("counter packets" in line and "counter packets 0 " not in line for line in lines)
