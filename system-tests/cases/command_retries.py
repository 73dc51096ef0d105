"""The retry of a change that has taken effect does not undo a later change."""

import http.client
import json
import platform
import time

import pytest

from harness import network, packet_delay
from harness.promise import check_equal
from harness.support import check_condition, log_event, poll_until, wait_until
from harness.wire import append_values, count_lost_values, create_values, read_values

TIME_HEADER = "flotilla-time-ms"
FAKETIME_LIBRARY = f"/usr/lib/{platform.machine()}-linux-gnu/faketime/libfaketimeMT.so.1"
LIMIT_BYTES = 100_000
UNLIMITED = -1


def create_topic(cluster):
    """Node 4 has no replica."""
    cluster.initialize(3, 1)
    cluster.add_nodes([4])
    cluster.create_topic("auth")


def get_limit(cluster):
    return cluster.require_admin("/v1/topics/auth", node_id=1)["retention_bytes"]


def remove_limit_and_append(cluster):
    """Returns the acknowledged values, which exceed the former limit."""
    cluster.run_command("topic alter auth --retention-bytes unlimited", node_ids=[1])
    check_condition(get_limit(cluster) == UNLIMITED, "The limit was not removed")
    acknowledged = append_values(cluster, 0, create_values("old", 50, 10_000), node_ids=[1, 2, 3])
    check_condition(acknowledged, "The append has failed")
    return acknowledged


def check_records_stay(cluster, acknowledged):
    """A size limit closes the segment, and deletes it when enough bytes follow."""

    def has_deleted_records():
        append_values(cluster, 0, create_values("new", 20, 10_000), node_ids=[1, 2, 3])
        return cluster.list_partitions("auth")[0]["start_offset"]

    start_offset = poll_until(has_deleted_records, 15, 2)
    stored = read_values(cluster, 0, start_offset=start_offset)
    check_equal(
        f"retention_bytes={get_limit(cluster)} lost={count_lost_values(acknowledged, stored)}",
        f"retention_bytes={UNLIMITED} lost=0",
    )


def test_command_at_cut_off_node(cluster):
    """Node 4 is cut off after it has forwarded the change. In the control it gets the response."""
    create_topic(cluster)
    # The delay only lets the case cut the links between the commit and its response.
    packet_delay.delay_packets([1, 2, 3, 4], 0.08)
    time.sleep(3)
    path = cluster.nodes[cluster.get_status()["catalog"]["leader"]].data_directory / "topology"
    old_topology = path.read_bytes()
    command = cluster.start_command(f"topic alter auth --retention-bytes {LIMIT_BYTES} --yes", [4])
    wait_until("the catalog has committed", lambda: path.read_bytes() != old_topology, 20, 0.001)
    if cluster.is_control:
        command.wait(20)
    cluster.cut_links([4])
    time.sleep(3)
    check_condition(get_limit(cluster) == LIMIT_BYTES, "The first attempt has had no effect")
    acknowledged = remove_limit_and_append(cluster)
    network.set_rules([])
    output = command.communicate(timeout=60)
    log_event(f"first command: exit_status={command.returncode} {output}")
    check_records_stay(cluster, acknowledged)


@pytest.mark.parametrize("skew_seconds", [3, 10])
def test_documented_retry_at_node_with_slow_clock(cluster, skew_seconds):
    """The retry has the header that admin-api.md requires. Node 4's clock is behind."""
    if not cluster.is_control:
        node = cluster.get_node(4)
        variables = [f"LD_PRELOAD={FAKETIME_LIBRARY}", f"FAKETIME=-{skew_seconds}"]
        variables += ["NO_FAKE_STAT=1"]
        variables += ["FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_FORCE_MONOTONIC_FIX=0"]
        node.launcher_command = ["env", *variables, *node.launcher_command]
    create_topic(cluster)
    connection = http.client.HTTPConnection(cluster.nodes[1].get_address("admin"), timeout=30)
    connection.request("GET", "/health/live")
    headers = {TIME_HEADER: connection.getresponse().getheader(TIME_HEADER)}
    body = json.dumps({"name": "auth", "retention_bytes": LIMIT_BYTES}).encode()
    # The caller acts as if this response were lost.
    cluster.nodes[1].call_admin("/v1/topics/alter", body, headers=headers)
    check_condition(get_limit(cluster) == LIMIT_BYTES, "The first attempt has had no effect")
    time.sleep(3)
    acknowledged = remove_limit_and_append(cluster)
    log_event(f"retry: {cluster.nodes[4].call_admin('/v1/topics/alter', body, headers=headers)}")
    check_records_stay(cluster, acknowledged)
