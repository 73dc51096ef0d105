"""Ended credentials stop working, callers without any hold little, and the audit is complete."""

import contextlib
import http.client
import json
import socket
import ssl
import time

from confluent_kafka import admin

from harness import network, users, wire
from harness.certificates import issue_operator_certificate
from harness.promise import check_equal, mark_ci, mark_expected_failure, mark_slow
from harness.support import check_condition, poll_until, start_thread, wait_until
from harness.users import create_basic_headers


def start_secure_cluster(cluster, node_count=3):
    cluster.enable_tls()
    cluster.initialize(node_count, 1)
    cluster.run_command("user create admin --generate-password")
    cluster.run_command("acl grant admin write --topic *")


def connect_to_admin_port(node, timeout_seconds=5):
    return socket.create_connection((node.host, node.ports["admin"]), timeout=timeout_seconds)


@mark_ci
def test_resumption_with_expired_certificate(cluster):
    def create_topic(context, session, name):
        """Returns the TLS session if the request has succeeded."""
        body = json.dumps({"names": [name]})
        request = (
            f"POST /v1/topics HTTP/1.1\r\nHost: x\r\nContent-Length: {len(body)}\r\n\r\n{body}"
        )
        options = {"server_hostname": node.host, "session": session}
        with (
            contextlib.suppress(OSError),
            context.wrap_socket(connect_to_admin_port(node, 30), **options) as connection,
        ):
            connection.sendall(request.encode())
            with connection.makefile("rb") as response:
                return connection.session if b" 200 " in response.readline() else None

    start_secure_cluster(cluster)
    node, expiry_time, sessions = cluster.nodes[1], time.time() + 15, {}
    issue_operator_certificate(cluster.tls_directory, "contractor", expiry_time)
    for version in (ssl.TLSVersion.TLSv1_3, ssl.TLSVersion.TLSv1_2):
        context = cluster.create_tls_context("contractor")
        context.maximum_version = version
        session = create_topic(context, None, f"before-{version.name}")
        check_condition(session, f"The valid certificate was refused: version={version.name}")
        sessions[version.name] = context, None if cluster.is_control else session
    time.sleep(expiry_time + 5 - time.time())
    accepted = [name for name in sessions if create_topic(*sessions[name], f"after-{name}")]
    check_equal(f"accepted={accepted}", "accepted=[]")
    topic_names = {topic["name"] for topic in cluster.require_admin("/v1/topics")["topics"]}
    check_equal(topic_names, {f"before-{name}" for name in sessions})


@mark_ci
def test_waiting_fetch_of_removed_user(cluster):
    """A record is appended after the removal has returned. A control run fetches only then."""
    start_secure_cluster(cluster)
    removals = {
        "deleted": "user delete deleted",
        "revoked": "acl revoke revoked read --topic revoked",
    }
    receivers = []
    for name, removal in removals.items():
        cluster.create_topic(name)
        context = users.create_certified_user(cluster, name, "read", name)
        with wire.KafkaConnection(cluster.get_leader(), 40, context) as connection:
            request = wire.FETCH, 4, wire.encode_fetch(name, [0], 0, 30_000)
            if not cluster.is_control:
                connection.send_request(*request)
            time.sleep(0.5)
            cluster.run_command(removal)
            time.sleep(3)
            with contextlib.suppress(OSError):
                if cluster.is_control:
                    connection.send_request(*request)
                cluster.run_command(f"append {name}", input_text="after-removal\n")
                receivers += [name] if b"after-removal" in connection.read_response() else []
    check_equal(f"receivers={receivers}", "receivers=[]")


@mark_ci
def test_deletion_survives_kill(cluster):
    """Node 4 is killed when it has confirmed the deletion, and restarts without the catalog."""
    start_secure_cluster(cluster, 4)
    node, password = cluster.nodes[4], "correct-horse-battery"
    cluster.require_admin("/v1/users", users.encode_creation("former", "operator", password))
    time.sleep(3)
    delay = node.inject_delay("", "rename,renameat,renameat2", "delay_enter=500ms")
    time.sleep(1)
    deletion = {"change": {"type": "delete_user", "user": "former"}}
    unconfirmed_ids = cluster.require_admin("/v1/users", deletion)["unconfirmed_nodes"]
    time.sleep(3 if cluster.is_control else 0)
    cluster.kill_nodes([4, 1, 2, 3])
    delay.wait()
    check_condition(not unconfirmed_ids, f"unconfirmed_nodes={unconfirmed_ids}")
    cluster.start_nodes([4])
    headers = create_basic_headers("former", password)
    http_status, _ = node.call_admin("/metrics", None, 30, cluster.create_tls_context(), headers)
    check_equal(f"http_status={http_status}", "http_status=503")


@mark_ci
def test_new_user_at_restarted_node(cluster):
    """Node 4 is stopped at the creation, and reaches its peers only after the first request."""

    def get_http_status():
        return node.call_admin("/metrics", None, 30, cluster.create_tls_context(), headers)[0]

    start_secure_cluster(cluster, 4)
    node, password = cluster.nodes[4], "correct-horse-battery"
    headers = create_basic_headers("carol", password)
    cluster.require_admin("/v1/users", users.encode_creation("alice"))
    if not cluster.is_control:
        cluster.stop_nodes([4])
    cluster.require_admin("/v1/users", users.encode_creation("carol", "operator", password))
    cluster.stop_nodes([4])
    cluster.cut_links([4])
    cluster.start_nodes([4])
    check_equal(f"is_refusal_final={get_http_status() == 401}", "is_refusal_final=False")
    network.set_rules([])
    wait_until("node 4 accepts the user", lambda: get_http_status() == 200, 30)


@mark_slow
def test_deleted_user_on_cut_off_node(cluster):
    """Node 4 reaches no peer from before the deletion until 60 s after it."""

    def get_http_status():
        return node.call_admin("/metrics", None, 30, cluster.create_tls_context(), headers)[0]

    start_secure_cluster(cluster, 4)
    node, password = cluster.nodes[4], "correct-horse-battery"
    headers = create_basic_headers("former", password)
    cluster.require_admin("/v1/users", users.encode_creation("former", "operator", password))
    wait_until("node 4 accepts the user", lambda: get_http_status() == 200, 30)
    if not cluster.is_control:
        cluster.cut_links([4])
    cluster.require_admin("/v1/users", {"change": {"type": "delete_user", "user": "former"}})
    poll_until(lambda: get_http_status() == 503, 60, 1)
    check_equal(f"http_status={get_http_status()}", "http_status=503")


@mark_slow
def test_recovery_at_node_with_expired_users(cluster):
    """The last node of three is recovered with the operator's certificate."""
    check_recovery_after_expiry(cluster, uses_password=False)


@mark_slow
def test_recovery_with_password_after_restart(cluster):
    """An operator without a certificate restarts that node, as the refusal advises."""
    check_recovery_after_expiry(cluster, uses_password=True)


def check_recovery_after_expiry(cluster, uses_password):
    def get_http_status():
        return node.call_admin("/metrics", None, 30, cluster.create_tls_context(), headers)[0]

    start_secure_cluster(cluster)
    node, password = cluster.nodes[1], "correct-horse-battery"
    headers, flags = create_basic_headers("carol", password), "--accept-data-loss"
    cluster.require_admin("/v1/users", users.encode_creation("carol", "operator", password))
    cluster.kill_nodes([2, 3])
    if not cluster.is_control:
        wait_until("the users have expired", lambda: get_http_status() == 503, 90, 1)
    if uses_password:
        (cluster.directory / "password").write_text(password)
        flags += f" --user carol --password-file {cluster.directory / 'password'}"
        cluster.stop_nodes([1])
        cluster.start_nodes([1])
    results = [cluster.try_command(f"group recover {name} {flags}") for name in ("catalog", "1")]
    check_equal([result.returncode for result in results], [0, 0])
    # The node still has no peer, but is the only voter now.
    time.sleep(40)
    check_equal(f"http_status={get_http_status()}", "http_status=200")


@mark_ci
def test_bodies_without_credentials(cluster):
    """Unfinished bodies of 8 MiB go to /health/live, or in a control run to /v1/status."""

    def send_bodies(count, size_bytes):
        header = f"GET {path} HTTP/1.1\r\nHost: x\r\nContent-Length: {8 << 20}\r\n\r\n"
        for _ in range(count):
            with contextlib.suppress(OSError):
                connections.append(connect_to_admin_port(node))
                connections[-1].sendall(header.encode() + bytes(size_bytes - 1))

    start_secure_cluster(cluster)
    cluster.create_topic("auth")
    path = "/v1/status" if cluster.is_control else "/health/live"
    node, connections = cluster.get_leader(), []
    idle_bytes = node.read_metric("flotilla_jvm_direct_used_bytes")
    send_bodies(20, 8 << 20)
    time.sleep(25)
    held_bytes = node.read_metric("flotilla_jvm_direct_used_bytes") - idle_bytes
    send_bodies(4, 8 << 20)
    start_thread(send_bodies, 200, 1 << 19)
    time.sleep(5)
    result = cluster.try_command("append auth", ("x" * 500_000 + "\n") * 80)
    error_count = len(node.find_log_lines("OutOfMemoryError"))
    check_equal(
        (held_bytes < 16 << 20, error_count, result.returncode, cluster.list_exited_ids()),
        (True, 0, 0, []),
    )


@mark_ci
def test_silent_admin_connections(cluster):
    start_secure_cluster(cluster)
    node = cluster.nodes[1]
    with contextlib.ExitStack() as connections:
        for _ in range(250 if cluster.is_control else 256):
            connections.enter_context(connect_to_admin_port(node))
        time.sleep(40)
        paths = ("/health/live", "/metrics", "/v1/status")
        statuses = {path: node.call_admin(path, timeout_seconds=5)[0] for path in paths}
    check_equal(statuses, dict.fromkeys(paths, 200))


@mark_ci
def test_audit_of_large_requests(cluster):
    start_secure_cluster(cluster)
    node = cluster.nodes[1]
    cluster.run_command("topic create control payments")
    cluster.run_command("user create service --generate-password")
    cluster.require_admin("/v1/topics/delete", {"name": "control"})
    query = "" if cluster.is_control else "?" + "x" * 2000
    node.call_admin("/v1/topics/delete" + query, {"name": "payments"})
    patterns = [f"card-authorizations-{index}" for index in range(1 if cluster.is_control else 40)]
    cluster.run_command("acl grant service manage --topic " + " --topic ".join(patterns))
    http_status, document = node.call_admin(
        "/v1/settings", bytes(9 if cluster.is_control else 9 << 20)
    )
    time.sleep(1)
    lines = node.find_log_lines("event=admin_call")
    deletions = [line for line in lines if "/v1/topics/delete" in line]
    check_equal(
        {
            "has_deleted_name": any("payments" in line for line in deletions),
            "status_count": sum("returned" in line for line in deletions),
            "grant_count": sum(f'{pattern}\\"' in "".join(lines) for pattern in patterns),
            "oversized": ("/v1/settings" in "".join(lines), http_status, "kind" in document),
        },
        {
            "has_deleted_name": True,
            "status_count": 2,
            "grant_count": len(patterns),
            "oversized": (True, 400, True),
        },
    )


@mark_ci
def test_audit_of_kafka_entries(cluster):
    """Each request names 100 users."""
    cluster.enable_tls()
    cluster.initialize(1, 1)
    client, names = users.create_kafka_admin(cluster), [f"service-{n:03}" for n in range(100)]
    acls = [("topic", "auth", "literal", f"User:{name}", "*", "read", "allow") for name in names]
    information = admin.ScramCredentialInfo(admin.ScramMechanism.SCRAM_SHA_256, 4096)
    upsertions = [admin.UserScramCredentialUpsertion(n, information, b"x" * 12) for n in names]
    for call, entries in (
        (client.create_acls, [admin.AclBinding(*acl) for acl in acls]),
        (client.delete_acls, [admin.AclBindingFilter(*acl) for acl in acls]),
        (client.alter_user_scram_credentials, upsertions),
    ):
        for future in call(entries).values():
            future.result(30)
    time.sleep(1)
    lines = cluster.nodes[1].find_log_lines("event=admin_call")
    check_equal({sum(name in line for line in lines) for name in names}, {3})


@mark_ci
def test_health_check_methods(cluster):
    """Load balancers send HEAD or OPTIONS. A control run has no TLS."""

    def get_http_status(method):
        connection = http.client.HTTPConnection(cluster.nodes[1].get_address("admin"), timeout=30)
        connection.request(method, "/health/ready")
        return connection.getresponse().status

    if not cluster.is_control:
        cluster.enable_tls()
    cluster.initialize(1, 1)
    methods = ("GET", "HEAD", "OPTIONS")
    statuses = {method: get_http_status(method) for method in methods}
    check_equal(statuses, dict.fromkeys(methods, 200))


@mark_ci
def test_invalid_entries_of_kafka_calls(cluster):
    """The first entry of each request is valid. MirrorMaker 2 sends all ACLs in one request."""
    cluster.enable_tls()
    cluster.initialize(1, 1)
    client, names = users.create_kafka_admin(cluster), ["billing", "*", "CN=fraud,OU=risk"]
    entries = [("auth", name) for name in names] + [("x" * 256, "billing")]
    bindings = [
        admin.AclBinding("topic", topic, "literal", f"User:{name}", "*", "read", "allow")
        for topic, name in entries
    ]
    futures = client.create_acls(bindings)
    results = [futures[binding].exception(30) is None for binding in bindings]
    information = admin.ScramCredentialInfo(admin.ScramMechanism.SCRAM_SHA_256, 4096)
    upsertions = [admin.UserScramCredentialUpsertion(n, information, b"x" * 12) for n in names]
    upsertions.append(admin.UserScramCredentialUpsertion("risk", information, b"x" * 12, b"short"))
    futures = client.alter_user_scram_credentials(upsertions)
    results += [futures[name].exception(30) is None for name in [*names, "risk"]]
    check_equal(results, [True, False, False, False] * 2)


@mark_slow
@mark_expected_failure
def test_removals_at_lone_node(cluster):
    """Node 4 is cut off, lets its users expire, and is restarted."""

    def get_http_status(certificate_name, headers):
        context = cluster.create_tls_context(certificate_name)
        return cluster.nodes[4].call_admin("/metrics", None, 30, context, headers)[0]

    start_secure_cluster(cluster, 4)
    password, directory = "correct-horse-battery", cluster.tls_directory
    headers = create_basic_headers("former", password)
    cluster.require_admin("/v1/users", users.encode_creation("former", "operator", password))
    cluster.run_command(f"tls issue --directory {directory} --operator former")
    cluster.cut_links([4])
    cluster.require_admin("/v1/users", {"change": {"type": "delete_user", "user": "former"}})
    wait_until("the users have expired", lambda: get_http_status(None, headers) == 503, 90, 1)
    statuses = [get_http_status("former", None)]
    cluster.stop_nodes([4])
    cluster.start_nodes([4])
    statuses.append(get_http_status(None, headers))
    check_equal([status for status in statuses if status == 200], [])


@mark_expected_failure
def test_deletion_that_the_survivor_has_missed(cluster):
    start_secure_cluster(cluster)
    cluster.require_admin("/v1/users", users.encode_creation("former"))
    cluster.kill_nodes([3])
    cluster.try_command("user delete former --yes")
    cluster.kill_nodes([1, 2])
    cluster.start_nodes([3])
    cluster.recover_group("catalog", [3])
    names = [user["name"] for user in cluster.require_admin("/v1/users")["users"]]
    check_equal(names, ["admin"])
