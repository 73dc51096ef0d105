"""The expiry of a cut-off node's users neither loses records nor blocks commands."""

import collections
import contextlib
import time

from harness import network, users, wire
from harness.drivers import start_kafkajs
from harness.promise import check_equal, mark_slow
from harness.support import check_condition, log_event, wait_until

PASSWORD = "password-of-the-load"


def initialize_secure_cluster(cluster):
    cluster.enable_tls()
    cluster.initialize(3, 3)
    cluster.create_topic("auth", 8)
    cluster.require_admin("/v1/users", users.encode_creation("load", "operator", PASSWORD))
    cluster.run_command("acl grant load write --topic auth")
    cluster.run_command("acl grant load read --topic auth")
    (cluster.directory / "password").write_text(PASSWORD)
    cluster.wait_for_distinct_leaders()
    return f"--user load --password-file {cluster.directory}/password"


def test_kafkajs_send_at_expiry(cluster):
    """A leader is cut off from its peers for 45 s, or for 20 s in a control run."""
    flags = initialize_secure_cluster(cluster)
    modes = ["explicit", "keyless", "awaited_1", "awaited_2", "awaited_3", "single"]
    paths = [cluster.directory / mode for mode in modes]
    arguments = ("kafkajs_concurrent_producer.js", cluster.get_bootstrap())
    authority = cluster.tls_directory / "ca.crt"
    producers = [
        start_kafkajs(
            *arguments,
            path.name,
            50,
            authority,
            PASSWORD,
            stdout=path.open("w"),
            stderr=path.with_suffix(".log").open("w"),
        )
        for path in paths
    ]
    wait_until("all have sent", lambda: all(path.stat().st_size for path in paths), 30)
    cluster.cut_links([cluster.get_leader(2).node_id])
    cut_time = time.time()
    time.sleep(20 if cluster.is_control else 45)
    network.set_rules([])
    time.sleep(5)
    for producer in producers:
        producer.communicate("", 90)
    stored = "".join(cluster.run_command(f"read auth:{index} {flags}") for index in range(8))
    stored, missing_counts = set(stored.split()), {}
    for path in paths:
        acknowledged = set(path.read_text().split())
        missing = sorted(acknowledged - stored)
        seconds = collections.Counter(int(int(v.split("-")[-1]) / 1000 - cut_time) for v in missing)
        log_event(f"mode={path.name} acknowledged_count={len(acknowledged)} by_second={seconds}")
        missing_counts[path.name] = len(missing)
    check_equal(missing_counts, dict.fromkeys(modes, 0))


def test_command_beside_expired_node(cluster):
    """A password user lists all addresses. Node 1 is cut off for 40 s, or 10 s in a control."""
    flags = initialize_secure_cluster(cluster)
    cluster.cut_links([1])
    time.sleep(10 if cluster.is_control else 40)
    commands = ["status", "topic list"]
    statuses = [cluster.try_command(f"{line} {flags}", "x\n").returncode for line in commands]
    cluster.run_command(f"topic list {flags}", node_ids=[2, 3])
    check_equal(statuses, [0] * len(commands))


@mark_slow
def test_deleted_user_when_link_returns(cluster):
    """A deleted user sends Produce 7, or 3 in a control run, to a node with expired users."""
    flags = initialize_secure_cluster(cluster)
    context = users.create_certified_user(cluster, "former", "write", "auth")
    cluster.cut_links([1])
    time.sleep(3)
    deletion = cluster.try_command("user delete former", node_ids=[2, 3])
    is_unconfirmed = deletion.returncode == 1 and "committed, but nodes [1] have" in deletion.stderr
    check_condition(is_unconfirmed, deletion.stderr)
    time.sleep(37)
    commands = [f"append auth:{index}" for index in range(3)] + ["read auth:0", "topic create b"]
    statuses = [cluster.try_command(f"{line} {flags}", "x\n").returncode for line in commands]
    request = wire.encode_produce("auth", range(8), wire.encode_batch([b"former"], producer_id=7))
    earlier_count = cluster.count_records("auth", [2])
    with contextlib.ExitStack() as connections:
        for _ in range(10):
            time.sleep(0.1)
            with contextlib.suppress(OSError):
                connection = wire.KafkaConnection(cluster.nodes[1], tls_context=context)
                connections.enter_context(connection).send_request(
                    wire.PRODUCE, 3 if cluster.is_control else 7, request
                )
        time.sleep(0.3)
        network.set_rules([])
        time.sleep(15)
    stored_count = cluster.count_records("auth", [2]) - earlier_count
    check_equal(f"{stored_count=} {statuses=}", f"stored_count=0 statuses={[0] * len(commands)}")
