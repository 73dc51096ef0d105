"""A removal of access holds for requests that a node has admitted, or admits by an old policy."""

import contextlib
import itertools
import json
import socket
import struct
import threading
import time

import pytest
from confluent_kafka import admin

from harness import network, releases, users, wire
from harness.packet_delay import delay_packets
from harness.promise import check_equal, mark_ci
from harness.support import check_condition, log_event, start_thread, wait_until

PASSWORD = "correct-horse-battery"
DELETE_TOPICS = 20
PASSWORD_USERS = ["deleted", "demoted", "new-password", "kept"]
CERTIFIED_USERS = ["kafka-deleted", "kafka-demoted", "kafka-ungranted", "kafka-kept"]
OPERATORS = ["revoked", "kafka-revoked"]
NAMES = PASSWORD_USERS + CERTIFIED_USERS + OPERATORS
THREAD_COUNT = 4
ROUND_COUNT = 3
# As between two sites. Without it, a new node lacks the policy only for a few milliseconds.
PEER_DELAY_SECONDS = 0.02


def create_principals(cluster):
    """Each may delete the topic of its own name."""
    cluster.require_admin("/v1/topics", {"names": NAMES})
    for name in PASSWORD_USERS + CERTIFIED_USERS:
        role = "none" if name == "kafka-ungranted" else "operator"
        cluster.require_admin("/v1/users", users.encode_creation(name, role, PASSWORD))
    cluster.require_admin("/v1/users", users.encode_grants("kafka-ungranted", "manage", ["*"]))
    flags = [f"--user {name}" for name in CERTIFIED_USERS] + [f"--operator {n}" for n in OPERATORS]
    cluster.run_command(f"tls issue --directory {cluster.tls_directory} {' '.join(flags)}")


def remove_access(cluster):
    """Returns the exit statuses of the commands."""
    paths = " ".join(f"{cluster.tls_directory}/{name}.crt" for name in OPERATORS)
    command_lines = [
        "user delete deleted --yes",
        "user delete kafka-deleted --yes",
        "user alter demoted --role read-only",
        "user alter kafka-demoted --role read-only",
        "user alter new-password --generate-password",
        "acl revoke kafka-ungranted manage --topic *",
        f"tls revoke {paths} --yes",
    ]
    processes = [cluster.start_command(line, node_ids=[1]) for line in command_lines]
    for process in processes:
        process.communicate(timeout=60)
    return {process.returncode for process in processes}


def open_connection(cluster, node, name):
    """Returns the connection, and the two parts of a request that deletes the topic name."""
    context = cluster.create_tls_context(None if name in PASSWORD_USERS else name)
    if name.startswith("kafka"):
        port = node.ports["kafka"]
        body = struct.pack(">hhi", DELETE_TOPICS, 1, 1) + wire.encode_string("test")
        body += wire.encode_array([wire.encode_string(name)]) + struct.pack(">i", 20_000)
        header = struct.pack(">i", len(body))
    else:
        port, body = node.ports["admin"], json.dumps({"name": name}).encode()
        fields = users.create_basic_headers(name, PASSWORD) if name in PASSWORD_USERS else {}
        fields |= {"Host": "x", "Content-Length": len(body)}
        lines = "".join(f"{key}: {value}\r\n" for key, value in fields.items())
        header = f"POST /v1/topics/delete HTTP/1.1\r\n{lines}\r\n".encode()
    connection = socket.create_connection((node.host, port), 30)
    return context.wrap_socket(connection, server_hostname=node.host), header, body


def send_bytes(connection, data):
    with contextlib.suppress(OSError):
        connection.sendall(data)


def check_remaining_topics(cluster, connections):
    for connection in connections:
        with contextlib.suppress(OSError), connection:
            # The node can send the first byte of a response before it runs the request.
            connection.makefile("rb").read(8)
    topics = cluster.require_admin("/v1/topics", node_id=1)["topics"]
    deleted_names = sorted(set(NAMES) - {topic["name"] for topic in topics})
    check_equal(f"{deleted_names=}", "deleted_names=['kafka-kept', 'kept']")


def test_open_requests(cluster):
    """Each request begins before the removals, and is completed after them."""
    cluster.enable_tls()
    cluster.initialize(3, 1)
    create_principals(cluster)
    requests = [open_connection(cluster, cluster.nodes[2], name) for name in NAMES]
    for connection, header, _ in requests:
        connection.sendall(header)
    check_equal(remove_access(cluster), {0})
    for connection, _, body in requests:
        send_bytes(connection, body)
    check_remaining_topics(cluster, [request[0] for request in requests])


@pytest.mark.parametrize("fault", ["restart", "pause", "restart_in_pending_upgrade"])
def test_node_with_old_policy(cluster, fault):
    """Node 4 misses the removals, and reaches its peers only after it has admitted the requests."""
    cluster.enable_tls()
    if fault == "restart_in_pending_upgrade":
        releases.select_previous_release(cluster, [1, 2, 3], format_version=4)
    cluster.initialize(3, 1)
    cluster.add_nodes([4])
    create_principals(cluster)
    node = cluster.nodes[4]
    if fault == "pause":
        node.pause_process()
    else:
        cluster.stop_nodes([4])
    cluster.cut_links([4])
    log_event(f"exit_statuses={remove_access(cluster)}")
    if fault == "pause":
        node.resume_process()
        time.sleep(1)
    else:
        cluster.start_nodes([4])
    requests = [open_connection(cluster, node, name) for name in NAMES]
    for connection, header, body in requests:
        send_bytes(connection, header + body)
    time.sleep(0.5)
    network.set_rules([])
    check_remaining_topics(cluster, [request[0] for request in requests])


def create_topics_during_start(cluster, node_id, prefix, tls_context):
    """Repeats a creation as a client with retries does. Returns the topics that then exist."""

    def send_requests():
        while not stop_requested.is_set():
            body = {"names": [f"{prefix}-{next(numbers)}"]}
            status = node.call_admin("/v1/topics", body, 10, tls_context)[0]
            statuses[status] = statuses.get(status, 0) + 1
            time.sleep(0.01)

    node, numbers, stop_requested = cluster.get_node(node_id), itertools.count(), threading.Event()
    statuses = {}
    if cluster.is_control:
        cluster.add_nodes([node_id])
    threads = [start_thread(send_requests) for _ in range(THREAD_COUNT)]
    if not cluster.is_control:
        cluster.add_nodes([node_id])
    time.sleep(2)
    stop_requested.set()
    for thread in threads:
        thread.join()
    log_event(f"statuses={statuses}")
    topics = cluster.require_admin("/v1/topics", node_id=1)["topics"]
    return [topic["name"] for topic in topics if topic["name"].startswith(prefix)]


def revoke_operator(cluster):
    cluster.enable_tls(3 + ROUND_COUNT)
    node_ids = [cluster.get_node(node_id).node_id for node_id in range(1, 4 + ROUND_COUNT)]
    cluster.initialize(3, 1)
    delay_packets(node_ids, PEER_DELAY_SECONDS)
    cluster.run_command(f"tls issue --directory {cluster.tls_directory} --operator leaked")
    cluster.run_command(f"tls revoke {cluster.tls_directory}/leaked.crt --yes")
    return cluster.create_tls_context("leaked")


def test_revoked_certificate_at_new_node(cluster):
    """A control run sends its requests only after the node has joined."""
    context, names = revoke_operator(cluster), []
    for node_id in range(4, 4 + ROUND_COUNT):
        names += create_topics_during_start(cluster, node_id, f"node-{node_id}", context)
    check_equal(f"created_topics={names}", "created_topics=[]")


def test_revoked_certificate_after_disk_replacement(cluster):
    """A control run sends its requests only after the node has joined."""
    context, names = revoke_operator(cluster), []
    for index in range(ROUND_COUNT):
        cluster.stop_nodes([3])
        cluster.nodes[3].erase_directories("data")
        names += create_topics_during_start(cluster, 3, f"round-{index}", context)
    check_equal(f"created_topics={names}", "created_topics=[]")


@mark_ci
def test_unconfirmed_removals(cluster):
    """While node 4 is down, additions succeed, and removals and their repetitions fail."""

    def call_kafka(futures):
        return "failed" if next(iter(futures.values())).exception(30) else "succeeded"

    def set_password():
        information = admin.ScramCredentialInfo(admin.ScramMechanism.SCRAM_SHA_256, 4096)
        upsertion = admin.UserScramCredentialUpsertion("billing", information, PASSWORD.encode())
        return call_kafka(client.alter_user_scram_credentials([upsertion]))

    cluster.enable_tls()
    cluster.initialize(3, 1)
    cluster.add_nodes([4])
    create_principals(cluster)
    cluster.kill_nodes([4])
    client = users.create_kafka_admin(cluster, [1])
    wait_until("node 4 is not listed", lambda: 4 not in client.list_topics(timeout=9).brokers, 30)
    acl = "topic", "auth", "literal", "User:billing", "*", "read", "allow"
    results = [call_kafka(client.create_acls([admin.AclBinding(*acl)])), set_password()]
    results += [call_kafka(client.delete_acls([admin.AclBindingFilter(*acl)])) for _ in range(2)]
    results += [set_password(), remove_access(cluster)]
    results.append(cluster.try_command("acl grant kept read --topic auth").returncode)
    check_equal(results, ["succeeded"] * 2 + ["failed"] * 3 + [{1}, 0])
    output = cluster.try_command("user alter kept --generate-password").stdout
    check_condition("Password: " in output, f"The committed password is not printed: {output=}")
    cluster.add_nodes([4])
    check_equal(call_kafka(client.delete_acls([admin.AclBindingFilter(*acl)])), "succeeded")


def test_removal_at_retired_node(cluster):
    """The retired node 4 cannot save the deletion. After its stop, no removal waits for it."""

    def delete_user(name):
        cluster.require_admin("/v1/users", users.encode_creation(name), node_id=1)
        change = {"change": {"type": "delete_user", "user": name}}
        return cluster.require_admin("/v1/users", change, node_id=1)["unconfirmed_nodes"]

    cluster.enable_tls()
    cluster.initialize(3, 1)
    cluster.add_nodes([4])
    cluster.run_command("node retire 4 --wait --yes")
    delay = cluster.nodes[4].inject_delay("", "rename,renameat,renameat2", "delay_enter=10s")
    time.sleep(1)
    unconfirmed_ids = [delete_user("first")]
    cluster.kill_nodes([4])
    delay.wait()
    check_equal([*unconfirmed_ids, delete_user("second")], [[4], []])
