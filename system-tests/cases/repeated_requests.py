"""An admin request that is repeated, or that a proxy has held, undoes no later change."""

import http.client
import json
import time

from harness.promise import check_equal, mark_ci

TIME_HEADER = "flotilla-time-ms"


def send_request(node, method, path, body=None, headers=None):
    connection = http.client.HTTPConnection(node.host, node.ports["admin"], timeout=30)
    connection.request(method, path, body and json.dumps(body), headers or {})
    return connection.getresponse()


@mark_ci
def test_retried_deletion_by_name(cluster):
    cluster.initialize(1, 1)
    statuses = []
    for _ in range(2):
        cluster.create_topic("auth")
        body = {"name": "auth"}
        statuses.append(send_request(cluster.nodes[1], "POST", "/v1/topics/delete", body).status)
    check_equal((statuses, len(cluster.list_partitions("auth"))), ([200, 409], 1))
    cluster.run_command("topic delete auth --yes")


@mark_ci
def test_change_held_by_proxy(cluster):
    """Like a proxy, the case delivers an old request on a connection that stays open."""
    cluster.initialize(1, 1)
    cluster.create_topic("auth")
    node = cluster.nodes[1]
    headers = {TIME_HEADER: send_request(node, "GET", "/health/live").getheader(TIME_HEADER, "")}
    time.sleep(2)
    cluster.require_admin("/v1/topics/alter", {"name": "auth", "retention_bytes": 1 << 40})
    time.sleep(1)
    body = {"name": "auth", "retention_bytes": 1 << 20}
    send_request(node, "POST", "/v1/topics/alter", body, headers).read()
    check_equal(cluster.require_admin("/v1/topics/auth")["retention_bytes"], 1 << 40)
