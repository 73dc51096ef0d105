"""A request that its sender has given up must not take effect later."""

import re
import socket
import struct
import time

from harness import network, wire
from harness.drivers import JavaAdmin
from harness.librdkafka import RecordingProducer
from harness.pausing_proxy import PausingProxy
from harness.promise import check_equal, mark_ci, mark_expected_failure, mark_slow
from harness.support import check_condition, poll_until, wait_until

RECORD_COUNT = 1000
DELETE_TOPICS = 20


def find_last_used_node(cluster, process):
    """Returns the node to which process has most recently sent bytes."""

    def get_idle_millis(line):
        return int(match[1]) if (match := re.search(r"lastsnd:(\d+)", line)) else 0

    lines = network.run_command("ss", "-tnpiO").splitlines()
    line = min((line for line in lines if f"pid={process.pid}," in line), key=get_idle_millis)
    return next(node for node in cluster.nodes.values() if re.search(rf"{node.host}\]?:", line))


def check_later_records(cluster, paused_node, pause_seconds, observation_seconds):
    """Appends and resumes the node. A control run kills it, which discards the request."""
    RecordingProducer(cluster, "auth").append_records(RECORD_COUNT)
    other_ids = cluster.list_running_ids()
    time.sleep(pause_seconds)
    if cluster.is_control:
        cluster.kill_nodes([paused_node.node_id])
        cluster.start_nodes([paused_node.node_id])
    else:
        paused_node.resume_process()
    time.sleep(observation_seconds)
    retention_ms = cluster.call_admin("/v1/topics/auth", None, other_ids).get("retention_ms")
    check_equal(
        {"retention_ms": retention_ms, "record_count": cluster.count_records("auth", other_ids)},
        {"retention_ms": -1, "record_count": RECORD_COUNT},
    )


def check_kafka_request(cluster, change, reversal):
    """The Java client times out at a paused node. Its retry and the reversal succeed elsewhere."""
    cluster.initialize(3, 1)
    admin = JavaAdmin(cluster)
    admin.run_command("create auth")
    time.sleep(1)
    admin.run_command("set auth retention.ms -1")
    node = find_last_used_node(cluster, admin.driver)
    node.pause_process()
    check_condition(not admin.try_command(change), f"The request avoided node {node.node_id}")
    admin.driver.read_remaining_lines(60)
    admin = JavaAdmin(cluster)
    admin.run_command(change)
    admin.run_command(reversal)
    admin.driver.read_remaining_lines(60)
    check_later_records(cluster, node, 0, 25)


@mark_slow
def test_delete_topics(cluster):
    check_kafka_request(cluster, "delete auth", "create auth")


@mark_slow
def test_alter_configs(cluster):
    check_kafka_request(cluster, "set auth retention.ms 1000", "set auth retention.ms -1")


@mark_ci
def test_topic_alter(cluster):
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    result = PausingProxy(cluster, 1).try_command("topic alter auth --retention 1s --yes", 2)
    check_condition(result.returncode == 0, result.stderr)
    cluster.run_command("topic alter auth --retention unlimited --yes")
    check_later_records(cluster, cluster.nodes[1], 30, 30)


@mark_ci
def test_acl_grant(cluster):
    def list_grants():
        users = cluster.require_admin("/v1/users")["users"]
        return next(user["grants"] for user in users if user["name"] == "contractor")

    cluster.enable_tls()
    cluster.initialize(4, 1)
    cluster.run_command("user create contractor --generate-password")
    result = PausingProxy(cluster, 4).try_command("acl grant contractor read --topic *", 1)
    check_condition(result.returncode == 0, result.stderr)
    result = cluster.try_command("acl revoke contractor read --topic *")
    is_unconfirmed = result.returncode == 1 and "committed, but nodes [4] have" in result.stderr
    check_condition(is_unconfirmed, result.stderr)
    cluster.nodes[4].resume_process()
    check_equal(poll_until(list_grants, 15), [])


def check_operations_after_resumption(cluster):
    def list_operations():
        operations = cluster.require_admin("/v1/operations")["operations"]
        return [(operation["description"], operation["state"]) for operation in operations]

    expected = list_operations()
    cluster.nodes[4].resume_process()
    time.sleep(6)
    check_equal(list_operations(), expected)


@mark_ci
def test_refused_retirement(cluster):
    """The retirement is refused, and would be possible after three more nodes have joined."""
    cluster.initialize(4, 2)
    result = PausingProxy(cluster, 4).try_command("node retire 2 3 --yes", 1)
    check_condition(result.returncode == 1, "The retirement was not refused")
    cluster.start_nodes([5, 6, 7])
    time.sleep(10)
    check_operations_after_resumption(cluster)


@mark_ci
def test_pause_and_resume(cluster):
    cluster.initialize(4, 2)
    cluster.create_topic("auth")
    for _ in range(140):
        wire.append_values(cluster, 0, wire.create_values("history", 50, 10_000))
    cluster.run_command("config set max_transfer_rate 1M")
    cluster.add_nodes([5])

    # A copy may exceed that rate by the recent append rate, and must outlast the case.
    def is_idle():
        loads = cluster.require_admin("/v1/partitions/top", {"limit": 1})["partitions"]
        return loads and loads[0]["bytes_per_second"] < 300_000

    wait_until("the measured append rate decays", is_idle, 120)
    voter_id = cluster.get_group(cluster.list_partitions("auth")[0]["group"])["voters"][0]
    operation_id = cluster.submit_operation(type="replace_node", node=voter_id, with_node=5)
    cluster.run_command(f"operation pause {operation_id}")
    proxy = PausingProxy(cluster, 4)
    for abandoned_action, later_action in (("resume", "pause"), ("pause", "resume")):
        proxy.try_command(f"operation {abandoned_action} {operation_id}", 1)
        cluster.run_command(f"operation {later_action} {operation_id}")
        check_operations_after_resumption(cluster)


@mark_ci
def test_retry_of_accepted_move(cluster):
    """The move waits behind a paused operation while one of its topics is deleted."""
    cluster.initialize(3, 2)
    cluster.run_command("topic create ledger scratch --partitions 16")
    resize_id = cluster.submit_operation(type="resize", groups=3)
    cluster.require_admin(f"/v1/operations/{resize_id}/pause", {})
    wait_until(
        "the resize pauses", lambda: cluster.get_operation(resize_id)["state"] == "paused", 5
    )
    spec = {"type": "move", "partitions": ["ledger:0", "ledger:1", "scratch:0"], "to_group": 2}
    request = {"spec": spec, "request_id": "move-1"}
    first_response = cluster.require_admin("/v1/operations", request)
    if not cluster.is_control:
        cluster.run_command("topic delete scratch --yes")
    second_response = cluster.call_admin("/v1/operations", request)
    cluster.require_admin(f"/v1/operations/{resize_id}/resume", {})
    state = cluster.wait_for_operation(first_response["operation_id"], 90)["state"]
    check_equal((second_response, state), (first_response, "succeeded"))


@mark_expected_failure
def test_delete_topics_behind_proxy(cluster):
    """A proxy forwards a request whose client has left. That of a control run discards it."""
    cluster.initialize(1, 1)
    cluster.create_topic("auth")
    body = wire.encode_array([wire.encode_string("auth")]) + struct.pack(">i", 5000)
    with socket.create_server((network.CLIENT_HOST, 0)) as proxy:
        with socket.create_connection(proxy.getsockname()) as client:
            client.sendall(body)
        held_body = proxy.accept()[0].recv(len(body), socket.MSG_WAITALL)
    cluster.run_command("topic delete auth --yes")
    cluster.create_topic("auth")
    RecordingProducer(cluster, "auth").append_records(RECORD_COUNT)
    if not cluster.is_control:
        with wire.KafkaConnection(cluster.nodes[1]) as connection:
            connection.call_api(DELETE_TOPICS, 1, held_body)
    check_equal(cluster.count_records("auth"), RECORD_COUNT)
