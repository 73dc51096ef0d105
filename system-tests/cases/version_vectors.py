"""Changes of topics and users during faults, with and without a rollback of the catalog."""

import itertools
import random
import threading
import time

from cases.restores import restore_nodes
from cases.rollbacks import (
    CATALOG_IDS,
    back_up_catalog_nodes,
    recover_stopped_groups,
    restore_catalog_in_isolation,
)
from cases.security import create_basic_headers, start_secure_cluster
from harness import network, releases, users
from harness.file_systems import copy_directory
from harness.promise import check_equal, check_no_exit, mark_slow
from harness.support import log_event, poll_until, wait_until

PASSWORD = "correct-horse-battery"


def encode_deletion(user):
    return {"change": {"type": "delete_user", "user": user}}


def get_http_status(cluster, node_id, user):
    headers = create_basic_headers(user, PASSWORD)
    context = cluster.create_tls_context()
    return cluster.nodes[node_id].call_admin("/metrics", None, 30, context, headers)[0]


def create_operator(cluster, user):
    cluster.require_admin("/v1/users", users.encode_creation(user, "operator", PASSWORD))


def count_detected_losses(cluster):
    message = "The catalog has lost committed entries"
    return sum(node.log_path.read_text().count(message) for node in cluster.nodes.values())


class ChangeLoad:
    """Creates, alters and deletes topics and users, and records the acknowledged outcomes."""

    def __init__(self, cluster, prefix):
        self.cluster, self.prefix = cluster, prefix
        self.expected_existence = {}
        self.stop_event = threading.Event()
        self.thread = threading.Thread(target=self.run_changes, daemon=True)
        self.thread.start()

    def send_change(self, path, body):
        node = self.cluster.nodes[random.choice(self.cluster.list_running_ids() or [1])]
        return node.call_admin(path, body, 3)[0] == 200

    def run_changes(self):
        for index in itertools.count():
            if self.stop_event.wait(0.02):
                return
            name = f"{self.prefix}-{index}"
            for kind, creation, change, deletion in (
                (
                    "users",
                    users.encode_creation(name),
                    ("", users.encode_grants(name, "read", [f"p{i}" for i in range(100)])),
                    ("", encode_deletion(name)),
                ),
                (
                    "topics",
                    {"names": [name], "partition_count": 1},
                    ("/alter", {"name": name, "retention_ms": 86_400_000}),
                    ("/delete", {"name": name}),
                ),
            ):
                if not self.send_change(f"/v1/{kind}", creation):
                    continue
                self.send_change(f"/v1/{kind}{change[0]}", change[1])
                if index % 8 == 0:
                    self.expected_existence[kind, name] = True
                elif self.send_change(f"/v1/{kind}{deletion[0]}", deletion[1]):
                    self.expected_existence[kind, name] = False


def start_loads(cluster, prefix):
    return [ChangeLoad(cluster, f"{prefix}{index}") for index in range(4)]


def stop_loads(loads):
    for load in loads:
        load.stop_event.set()
    for load in loads:
        load.thread.join()


def check_loads(cluster, loads):
    stop_loads(loads)
    cluster.wait_until_healthy()
    actual = {
        (kind, entry["name"])
        for kind in ("users", "topics")
        for entry in cluster.require_admin(f"/v1/{kind}")[kind]
    }
    expected = {key: value for load in loads for key, value in load.expected_existence.items()}
    log_event(f"checked_count={len(expected)} catalog={cluster.get_status()['catalog']}")
    check_equal([key for key, exists in expected.items() if (key in actual) != exists], [])
    user = f"probe-{loads[0].prefix}"
    create_operator(cluster, user)

    def list_stale_ids():
        return [i for i in cluster.list_running_ids() if get_http_status(cluster, i, user) != 200]

    poll_until(lambda: not list_stale_ids(), 3)
    check_equal(f"stale_ids={list_stale_ids()}", "stale_ids=[]")
    check_equal(f"loss_count={count_detected_losses(cluster)}", "loss_count=0")
    check_no_exit(cluster)


def get_catalog_leader(cluster):
    def find_leader_id():
        status = cluster.get_status()
        return not status.get("stale") and status.get("catalog", {}).get("leader")

    return cluster.nodes[wait_until("the catalog has a leader", find_leader_id, 60)]


@mark_slow
def test_changes_during_elections(cluster):
    """Node 4 misses more than 32 leaderships, and node 5 joins and replaces node 1."""
    start_secure_cluster(cluster, 4)
    loads = start_loads(cluster, "load")
    time.sleep(2)
    cluster.kill_nodes([4])
    for index in range(42):
        leader = get_catalog_leader(cluster)
        if index % 14 == 13:
            cluster.kill_nodes([leader.node_id])
            cluster.start_nodes([leader.node_id])
        elif index % 3 == 0:
            cluster.cut_links([leader.node_id])
            time.sleep(1.3)
            network.set_rules([])
        else:
            leader.pause_process()
            time.sleep(1.3)
            leader.resume_process()
        time.sleep(0.7)
    cluster.add_nodes([4, 5])
    cluster.run_command("node replace 1 --with 5 --wait --yes")
    cluster.kill_nodes([1, 2, 3, 4, 5])
    cluster.add_nodes([1, 2, 3, 4, 5])
    time.sleep(3)
    check_loads(cluster, loads)


def initialize_previous_release(cluster, node_count):
    cluster.enable_tls()
    releases.select_previous_release(cluster, range(1, node_count + 1))
    cluster.initialize(node_count, 1)


@mark_slow
def test_changes_during_upgrade(cluster):
    """Node 5 and the catalog's voter 3 miss `upgrade finish`."""
    initialize_previous_release(cluster, 5)
    loads = start_loads(cluster, "load")
    releases.upgrade_nodes(cluster, [1, 4, 2])
    cluster.kill_nodes([3, 5])
    time.sleep(4)
    cluster.run_command("upgrade finish --yes --without-nodes 3 5")
    time.sleep(4)
    cluster.start_nodes([3, 5])
    time.sleep(5)
    log_event(f"exited_ids={cluster.list_exited_ids()}")
    releases.restart_with_current_release(cluster, [3, 5])
    cluster.wait_until_healthy()
    for _ in range(4):
        leader = get_catalog_leader(cluster)
        leader.pause_process()
        time.sleep(1.5)
        leader.resume_process()
        time.sleep(1)
    check_loads(cluster, loads)


@mark_slow
def test_changes_around_recoveries(cluster):
    """Recovers the catalog after a restore of staggered backups."""
    start_secure_cluster(cluster, 5)
    loads = start_loads(cluster, "first")
    for node in cluster.nodes.values():
        time.sleep(1)
        node.pause_process()
        copy_directory(node.data_directory, node.directory / "backup")
        node.resume_process()
    stop_loads(loads)
    restore_nodes(cluster, [1, 2, 3, 4])
    for group in ("catalog", 1):
        time.sleep(5)
        cluster.recover_group(group)
    cluster.run_command("partition resume --all")
    loads = start_loads(cluster, "second")
    cluster.wait_until_healthy()
    time.sleep(5)
    check_loads(cluster, loads)


@mark_slow
def test_deleted_user_on_returning_node(cluster):
    """Node 4 misses the deletion of a user that no backup has, except in a control run."""
    start_secure_cluster(cluster, 4)
    cluster.create_topic("auth")
    back_up_catalog_nodes(cluster)
    create_operator(cluster, "former")
    wait_until("node 4 has the user", lambda: get_http_status(cluster, 4, "former") == 200, 30)
    time.sleep(1)
    if not cluster.is_control:
        cluster.stop_nodes([4])
    cluster.require_admin("/v1/users", encode_deletion("former"))
    time.sleep(1)
    cluster.stop_nodes([4])
    restore_nodes(cluster, CATALOG_IDS, "state")
    recover_stopped_groups(cluster)
    for index in range(30):
        body = {"name": "auth", "retention_ms": 86_400_000 + index}
        cluster.require_admin("/v1/topics/alter", body)
    cluster.start_nodes([4])
    time.sleep(10)
    log_event(f"loss_count={count_detected_losses(cluster)} {cluster.require_admin('/v1/topics')}")
    log_event(f"problems={cluster.list_problems()}")
    check_equal(f"http_status={get_http_status(cluster, 1, 'former')}", "http_status=401")


@mark_slow
def test_deletion_after_rollback_of_upgrade(cluster):
    """The catalog's backups precede `upgrade finish`, and it deletes a user after its recovery."""
    initialize_previous_release(cluster, 4)
    create_operator(cluster, "former")
    releases.restart_with_current_release(cluster, [1, 2, 3, 4])
    cluster.wait_until_healthy()
    back_up_catalog_nodes(cluster)
    cluster.run_command("upgrade finish --yes")
    create_operator(cluster, "other")

    def change_catalog(index):
        body = users.encode_creation(f"later-{index}") if index else encode_deletion("former")
        cluster.require_admin("/v1/users", body)

    restore_catalog_in_isolation(cluster, change_catalog)
    log_event(f"users={[user['name'] for user in cluster.require_admin('/v1/users')['users']]}")
    check_equal(f"http_status={get_http_status(cluster, 1, 'former')}", "http_status=401")


@mark_slow
def test_later_changes_after_node_returns(cluster):
    """Node 4 has a lost change of an unrelated user, except in a control run."""
    start_secure_cluster(cluster, 4)
    for name in ("auth", "deleted", "recreated"):
        cluster.create_topic(name)
    create_operator(cluster, "former")
    back_up_catalog_nodes(cluster)
    if not cluster.is_control:
        create_operator(cluster, "unrelated")
    cluster.stop_nodes([4])
    restore_nodes(cluster, CATALOG_IDS, "state")
    recover_stopped_groups(cluster)
    cluster.require_admin("/v1/users", encode_deletion("former"))
    create_operator(cluster, "later")
    for name in ("deleted", "recreated"):
        cluster.require_admin("/v1/topics/delete", {"name": name})
    cluster.run_command("topic create recreated")
    cluster.run_command("append recreated", input_text="first\nsecond\n")
    for index in reversed(range(30)):
        body = {"name": "auth", "retention_ms": 86_400_000 + index}
        cluster.require_admin("/v1/topics/alter", body)
    cluster.stop_nodes(CATALOG_IDS)
    cluster.start_nodes([1, 2, 3, 4])
    time.sleep(10)
    log_event(f"loss_count={count_detected_losses(cluster)} problems={cluster.list_problems()}")
    for user, expected in (("former", 401), ("later", 200)):
        check_equal({get_http_status(cluster, i, user) for i in cluster.nodes}, {expected})
    names = [topic["name"] for topic in cluster.require_admin("/v1/topics")["topics"]]
    check_equal(names, ["auth", "recreated"])
    cluster.run_command("append recreated", input_text="third\n")
    cluster.run_command("acl grant admin read --topic recreated")
    check_equal(cluster.run_command("read recreated").split(), ["first", "second", "third"])
    topic = cluster.require_admin("/v1/topics/auth")
    log_event(f"{topic=}")
    check_equal(f"retention_ms={topic['retention_ms']}", "retention_ms=86400000")
