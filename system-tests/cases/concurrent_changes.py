"""Concurrent changes on a healthy cluster all succeed."""

import collections
import concurrent.futures
import time

from confluent_kafka.admin import AdminClient, NewPartitions

from harness import users
from harness.promise import check_equal, mark_slow
from harness.support import log_event

REQUEST_COUNT = 48


def count_results(cluster, name, send_request):
    """Sends REQUEST_COUNT requests, one at a time in a control run."""
    start_time = time.monotonic()
    with concurrent.futures.ThreadPoolExecutor(1 if cluster.is_control else 16) as executor:
        results = collections.Counter(executor.map(send_request, range(REQUEST_COUNT)))
    log_event(f"{name}: seconds={time.monotonic() - start_time:.1f} results={dict(results)}")
    return REQUEST_COUNT - results["ok"]


def test_parallel_requests(cluster):
    """16 callers grant topics to one user, move distinct partitions and alter distinct topics."""

    def call_admin(index, path, body):
        http_status, document = cluster.nodes[index % 3 + 1].call_admin(path, body)
        return "ok" if http_status == 200 else f"{http_status} {str(document)[:160]}"

    def grant_topic(index):
        return call_admin(index, "/v1/users", users.encode_grants("app", "read", [f"t{index}"]))

    def move_partition(index):
        group_id = 3 - partitions[index]["group"]
        spec = {"type": "move", "partitions": [f"auth:{index}"], "to_group": group_id}
        return call_admin(index, "/v1/operations", {"spec": spec})

    def create_topic(index):
        return call_admin(index, "/v1/topics", {"names": [f"t{index}"]})

    cluster.enable_tls()
    cluster.initialize(3, 2)
    cluster.create_topic("auth", REQUEST_COUNT)
    cluster.require_admin("/v1/users", users.encode_creation("app"))
    partitions = cluster.list_partitions("auth")
    requests = {"creations": create_topic, "grants": grant_topic, "moves": move_partition}
    failure_counts = {name: count_results(cluster, name, send) for name, send in requests.items()}
    check_equal(failure_counts, dict.fromkeys(requests, 0))


@mark_slow
def test_pipelined_extensions(cluster):
    cluster.initialize(3, 1)
    check_pipelined_extensions(cluster)


@mark_slow
def test_pipelined_extensions_beside_dead_node(cluster):
    cluster.initialize(4, 1)
    cluster.kill_nodes([4])
    check_pipelined_extensions(cluster)


def check_pipelined_extensions(cluster):
    """One admin client extends 25 topics in concurrent calls, or in a control run in one call."""
    names = [f"topic-{index}" for index in range(25)]
    cluster.run_command(f"topic create {' '.join(names)}")
    admin = AdminClient({"bootstrap.servers": cluster.get_bootstrap()})
    futures = {}
    for batch in [names] if cluster.is_control else [[name] for name in names]:
        futures |= admin.create_partitions([NewPartitions(name, 2) for name in batch])
    errors = {future.exception() for future in futures.values()} - {None}
    check_equal(sorted({error.args[0].name() for error in errors}), [])
