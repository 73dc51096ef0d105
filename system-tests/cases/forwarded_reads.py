"""A kafkajs consumer gets every record of kafkajs producers, although it uses one node."""

import signal
import time

from cases.expired_users import PASSWORD, initialize_secure_cluster
from cases.forwarded_appends import check_progress, initialize_three_leaders
from harness import releases
from harness.drivers import start_kafkajs
from harness.promise import check_equal, mark_ci, mark_slow
from harness.support import log_event, poll_until, wait_until

PRODUCER_MODES = ("explicit", "keyless", "idempotent_awaited")


def start_consumer(cluster, *credentials):
    path = cluster.directory / "consumed"
    start_kafkajs(
        "kafkajs_consumer.js",
        cluster.get_bootstrap(),
        *credentials,
        stdout=path.open("w"),
        stderr=path.with_suffix(".log").open("w"),
    )
    return path


def check_delivery(cluster, disrupt, credentials=(), modes=PRODUCER_MODES):
    def count_missing_values():
        return len(acknowledged - set(consumed_path.read_text().split()))

    paths = [cluster.directory / mode for mode in modes]
    arguments = ("kafkajs_concurrent_producer.js", cluster.get_bootstrap())
    producers = [
        start_kafkajs(*arguments, path.name, 20, *credentials, stdout=path.open("w"))
        for path in paths
    ]
    consumed_path = start_consumer(cluster, *credentials)
    check_progress([*paths, consumed_path])
    for step in disrupt():
        time.sleep(1)
        check_progress([*paths, consumed_path])
        log_event(f"all clients continue: {step=}")
    for producer in producers:
        producer.communicate("", 90)
    acknowledged = {value for path in paths for value in path.read_text().split()}
    poll_until(lambda: not count_missing_values(), 30)
    next_offsets, gaps = {}, []
    for partition, offset, _ in map(str.split, consumed_path.read_text().splitlines()):
        if int(offset) > next_offsets.get(partition, 0):
            gaps.append((partition, offset))
        next_offsets[partition] = int(offset) + 1
    log_event(f"acknowledged_count={len(acknowledged)}")
    check_equal(f"missing_count={count_missing_values()} {gaps=}", "missing_count=0 gaps=[]")


@mark_ci
def test_secure_clients_in_move_and_stop(cluster):
    """The revocation at the end stops the consumer, although other nodes lead its partitions."""

    def disrupt():
        cluster.run_command("move auth:0 auth:1 auth:2 --to-group 2 --wait")
        yield "move"
        for node_id in (1, 2, 3):
            cluster.stop_nodes([node_id])
            cluster.add_nodes([node_id])
            cluster.wait_until_healthy()
            yield f"stop of node {node_id}"

    initialize_secure_cluster(cluster)
    cluster.run_command("acl grant load read --consumer-group load")
    check_delivery(cluster, disrupt, (cluster.tls_directory / "ca.crt", PASSWORD))
    cluster.run_command("acl revoke load read --topic auth")
    log_path = cluster.directory / "consumed.log"
    wait_until("reads are refused", lambda: "Not authorized" in log_path.read_text(), 30)


@mark_slow
def test_clients_in_kill(cluster):
    def disrupt():
        for node_id in (1, 2, 3):
            cluster.stop_nodes([node_id], signal.SIGKILL)
            yield f"kill of node {node_id}"
            cluster.add_nodes([node_id])
            cluster.wait_until_healthy()

    initialize_three_leaders(cluster)
    check_delivery(cluster, disrupt)


@mark_slow
def test_clients_in_rolling_upgrade(cluster):
    """An idempotent producer of several partitions can fail until the upgrade is finished."""

    def disrupt():
        for node_id in (1, 2, 3):
            releases.upgrade_nodes(cluster, [node_id])
            cluster.run_command(f"move auth:0 auth:1 auth:2 --to-group {node_id} --wait")
            yield f"upgrade of node {node_id}"
        cluster.run_command("upgrade finish --yes")
        releases.upgrade_nodes(cluster, [1])
        yield "stop after the upgrade"

    releases.select_previous_release(cluster, [1, 2, 3])
    initialize_three_leaders(cluster)
    check_delivery(cluster, disrupt, modes=("explicit", "keyless", "idempotent_awaited_single"))
