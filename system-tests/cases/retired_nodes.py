"""A node can be switched off once it is retired, and no producer notices."""

import time

from harness import network
from harness.drivers import start_kafkajs, start_python
from harness.promise import check_promise, mark_slow
from harness.support import poll_until, start_thread, wait_until


def check_power_off(cluster, start_producer):
    """The leader is replaced, and loses power 10 s later. A control run replaces a follower."""

    def collect_acknowledgments():
        for line in producer.stdout:
            acknowledged.append(line)

    cluster.initialize(3, 1)
    cluster.add_nodes([4])
    cluster.create_topic("auth")
    leader = cluster.get_leader()
    producer, acknowledged = start_producer(leader.get_address("kafka")), []
    start_thread(collect_acknowledgments)
    wait_until("appends are acknowledged", lambda: len(acknowledged) > 10, 30)
    node_id = (cluster.list_followers()[0] if cluster.is_control else leader).node_id
    cluster.run_command(f"node replace {node_id} --with 4 --yes --wait")
    time.sleep(10)
    cluster.cut_links([node_id], [*cluster.nodes, network.CLIENT_ID])
    cluster.kill_nodes([node_id])
    time.sleep(1)
    earlier_count = len(acknowledged)
    poll_until(lambda: len(acknowledged) > earlier_count, 10)
    acknowledged_count = len(acknowledged) - earlier_count
    check_promise(acknowledged_count, "an acknowledgment within 10 s", f"{acknowledged_count=}")


@mark_slow
def test_kafka_python(cluster):
    check_power_off(
        cluster,
        lambda address: start_python("steady_producer.py", address, interpreter="/usr/bin/python3"),
    )


def check_kafkajs(cluster, mode):
    check_power_off(
        cluster, lambda address: start_kafkajs("kafkajs_concurrent_producer.js", address, mode, 100)
    )


@mark_slow
def test_kafkajs(cluster):
    check_kafkajs(cluster, "awaited-single")


@mark_slow
def test_idempotent_kafkajs(cluster):
    check_kafkajs(cluster, "idempotent-awaited-single")
