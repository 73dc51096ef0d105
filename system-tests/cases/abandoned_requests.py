"""An abandoned HTTP request overwrites no later change. A control run does not send it."""

import contextlib
import http.client
import json
import select
import time

from cases.security import create_basic_headers
from harness import network, users, wire
from harness.promise import check_equal, mark_slow
from harness.support import check_condition, wait_until

# Exceeds the 3 s after which a paused node stops the requests of open connections.
PAUSE_SECONDS = 4
# Exceeds the 2 s within which an abandoned request can start.
OBSERVATION_SECONDS = 3
# Exceeds the 10 s within which an abandoned recovery can start.
RECOVERY_SECONDS = 12


def open_connection(node):
    """Returns a connection without unread bytes, so that closing it sends no reset."""
    address = node.get_address("admin")
    if node.tls_context:
        connection = http.client.HTTPSConnection(address, timeout=30, context=node.tls_context)
    else:
        connection = http.client.HTTPConnection(address, timeout=30)
    connection.connect()
    connection.sock.settimeout(0.3)
    with contextlib.suppress(TimeoutError):
        connection.sock.recv(1)  # Consumes the session tickets of TLS.
    return connection


def send_request(cluster, connection, request):
    path, body = request
    if not cluster.is_control:
        connection.request("POST", path, json.dumps(body).encode())


@contextlib.contextmanager
def delay_on_closed_connection(cluster, node, request):
    with contextlib.closing(open_connection(node)) as connection:
        node.pause_process()
        send_request(cluster, connection, request)
    yield
    node.resume_process()


@contextlib.contextmanager
def delay_on_open_connection(cluster, node, request):
    connection = cluster.before_kill.enter_context(contextlib.closing(open_connection(node)))
    node.pause_process()
    send_request(cluster, connection, request)
    yield
    time.sleep(PAUSE_SECONDS)
    node.resume_process()


@contextlib.contextmanager
def delay_between_nodes(cluster, node, request):
    """Cuts node off after it has obtained the fence, and before its probe reaches the sender."""
    with contextlib.closing(open_connection(node)) as connection:
        network.set_rules([f"ip saddr {node.host} ip daddr {network.CLIENT_HOST} counter drop"])
        send_request(cluster, connection, request)
        time.sleep(0.15)
        cluster.cut_links([node.node_id])
        has_probe = select.select([connection.sock], [], [], 0 if cluster.is_control else 5)[0]
        check_condition(cluster.is_control or has_probe, "No probe has arrived within 5 s")
        time.sleep(0.1)
    yield
    network.set_rules([])


def check_later_change_stays(cluster, request, later_requests, get_state):
    """Node 4 has request while node 1 executes later_requests, once for each kind of delay."""
    changed_states = {}
    for delay_request in (
        delay_on_closed_connection,
        delay_on_open_connection,
        delay_between_nodes,
    ):
        cluster.wait_until_healthy()
        with delay_request(cluster, cluster.nodes[4], request):
            for path, body in later_requests:
                cluster.require_admin(path, body() if callable(body) else body)
            expected = get_state()
        time.sleep(OBSERVATION_SECONDS)
        if (actual := get_state()) != expected:
            changed_states[delay_request.__name__] = f"{expected=} {actual=}"
    check_equal(changed_states, {})


def check_reversal_stays(cluster, request, reversal, get_state):
    """Without a retry of request, reversal changes nothing, and must prevail too."""
    for later_requests in ([request, reversal], [reversal]):
        check_later_change_stays(cluster, request, later_requests, get_state)


@mark_slow
def test_password(cluster):
    def create_request(password):
        verifiers = [users.create_verifier(bit_count, password) for bit_count in (256, 512)]
        change = {"type": "set_password", "user": "carol", "verifiers": verifiers}
        return "/v1/users", {"change": change}

    def get_http_status(password):
        context, headers = cluster.create_tls_context(), create_basic_headers("carol", password)
        return cluster.nodes[1].call_admin("/metrics", None, 30, context, headers)[0]

    cluster.enable_tls()
    cluster.initialize(4, 1)
    cluster.require_admin("/v1/users", users.encode_creation("carol", "operator"))
    request, reversal = create_request("abandoned-password"), create_request("current-password")
    check_reversal_stays(cluster, request, reversal, lambda: get_http_status("current-password"))
    check_equal(list(map(get_http_status, ("current-password", "abandoned-password"))), [200, 401])


@mark_slow
def test_setting(cluster):
    def get_value():
        settings = cluster.require_admin("/v1/settings")["settings"]
        return next(setting["value"] for setting in settings if setting["key"] == key)

    cluster.initialize(4, 1)
    key = "dead_node_delay"
    request, reversal = (("/v1/settings", {"key": key, "value": value}) for value in (60_000, None))
    check_reversal_stays(cluster, request, reversal, get_value)


@mark_slow
def test_retention(cluster):
    cluster.initialize(4, 1)
    cluster.create_topic("auth")
    request, reversal = (
        ("/v1/topics/alter", {"name": "auth", "retention_ms": age_ms}) for age_ms in (1000, -1)
    )
    check_reversal_stays(
        cluster, request, reversal, lambda: cluster.require_admin("/v1/topics/auth")["retention_ms"]
    )


def check_maintenance(cluster, has_retry):
    cluster.initialize(5, 1)
    start, stop = (
        ("/v1/nodes/maintenance", {"nodes": [5], "enabled": is_enabled})
        for is_enabled in (True, False)
    )
    for request, reversal in ((stop, start), (start, stop)):
        later_requests = [request, reversal] if has_retry else [reversal]
        cluster.require_admin(*reversal)
        check_later_change_stays(
            cluster, request, later_requests, lambda: cluster.count_problems("maintenance")
        )


@mark_slow
def test_maintenance(cluster):
    check_maintenance(cluster, has_retry=True)


@mark_slow
def test_maintenance_without_retry(cluster):
    """The later request finds the node in the requested state already."""
    check_maintenance(cluster, has_retry=False)


@mark_slow
def test_extension(cluster):
    """The topic is deleted, and created again with one partition."""

    def create_deletion():
        return {"name": "auth", "topic_id": cluster.require_admin("/v1/topics/auth")["topic_id"]}

    cluster.initialize(4, 1)
    cluster.create_topic("auth")
    check_later_change_stays(
        cluster,
        ("/v1/topics/extend", {"name": "auth", "partition_count": 4}),
        [
            ("/v1/topics/delete", create_deletion),
            ("/v1/topics", {"names": ["auth"], "partition_count": 1}),
        ],
        lambda: len(cluster.list_partitions("auth")),
    )


@mark_slow
def test_cancellation(cluster):
    """The operator resumes a move, which waits behind a paused resize, after all."""
    cluster.initialize(4, 2)
    cluster.create_topic("auth", 16)
    resize_id = cluster.submit_operation(type="resize", groups=3)
    cluster.require_admin(f"/v1/operations/{resize_id}/pause", {})
    move_id = cluster.submit_operation(type="move", partitions=["auth:0", "auth:1"], to_group=2)
    cancel, pause, resume = (
        (f"/v1/operations/{move_id}/{action}", {}) for action in ("cancel", "pause", "resume")
    )
    for later_requests in ([pause, resume], [resume]):
        check_later_change_stays(
            cluster, cancel, later_requests, lambda: cluster.get_operation(move_id)["state"]
        )
    state = cluster.get_operation(move_id)["state"]
    check_condition(state == "pending", f"The move has not waited: {state=}")


def check_late_recovery(cluster, group_id, member_ids, partition):
    """The majority returns, commits without the first member, and is down again at the resume."""

    def wait_for_plan():
        def has_plan():
            return "plan_id" in cluster.call_admin("/v1/recovery", body | {"dry_run": True}, [1])

        wait_until(f"group {group_id} can be recovered", has_plan, 60, 1)

    survivor_id, *majority_ids = member_ids
    receiver_ids = [len(cluster.nodes) + 1, len(cluster.nodes) + 2]
    cluster.add_nodes(receiver_ids)
    first_receiver, second_receiver = map(cluster.get_node, receiver_ids)
    body = {"group": group_id, "accept_data_loss": True, "lost_nodes": majority_ids}
    cluster.kill_nodes(majority_ids)
    wait_for_plan()
    with (
        delay_on_open_connection(cluster, first_receiver, ("/v1/recovery", body)),
        delay_on_closed_connection(cluster, second_receiver, ("/v1/recovery", body)),
    ):
        cluster.kill_nodes([survivor_id])
        cluster.start_nodes(majority_ids)
        acknowledged = wire.append_values(cluster, partition, wire.create_values("later", 100), 40)
        check_condition(acknowledged, "The majority acknowledges no append")
        cluster.run_command("topic create later")
        cluster.kill_nodes(majority_ids)
        cluster.start_nodes([survivor_id])
        wait_for_plan()
    time.sleep(RECOVERY_SECONDS)
    status = cluster.get_status()
    leader_id = cluster.get_group(group_id)["leader"] if group_id else None
    is_recovered = bool(leader_id) if group_id else not status["stale"]
    cluster.start_nodes(majority_ids)
    lost_count = wire.count_lost_values(acknowledged, wire.read_values(cluster, partition))
    has_topic = "later" in cluster.run_command("topic list")
    check_equal(
        f"{is_recovered=} {lost_count=} {has_topic=}",
        "is_recovered=False lost_count=0 has_topic=True",
    )


@mark_slow
def test_group_recovery(cluster):
    check_late_recovery(cluster, 2, [4, 5, 6], cluster.create_separate_partition())


@mark_slow
def test_catalog_recovery(cluster):
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    check_late_recovery(cluster, 0, [1, 2, 3], 0)
