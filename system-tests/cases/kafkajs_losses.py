"""A successful call of kafkajs has stored all its records. Both cases depend on a race."""

import collections
import json
import time

from harness import users
from harness.client_delay import delay_client_packets
from harness.drivers import start_kafkajs
from harness.librdkafka import read_partitions
from harness.promise import check_equal, mark_expected_failure, mark_slow
from harness.support import check_condition, log_event, wait_until

PRODUCER_COUNT = 48
USER, PASSWORD = "billing", "correct-horse-battery"


def initialize_cluster(cluster, node_count, group_count, round_trip_ms):
    if round_trip_ms:
        delay_client_packets(round_trip_ms / 1000)
    cluster.enable_tls(node_count)
    cluster.initialize(node_count, group_count)
    cluster.require_admin("/v1/users", users.encode_creation(USER, password=PASSWORD))
    cluster.run_command(f"acl grant {USER} read,write --topic au*")


def read_values(cluster, topic, index):
    settings = {"security.protocol": "SASL_SSL", "sasl.mechanism": "SCRAM-SHA-256"}
    settings |= {"sasl.username": USER, "sasl.password": PASSWORD}
    settings |= {"ssl.ca.location": str(cluster.tls_directory / "ca.crt")}
    messages = list(read_partitions(cluster, topic, [index], 30, settings))
    check_condition(any(m.error() for m in messages), f"The read is incomplete: {topic=}")
    return {message.value().decode() for message in messages if not message.error()}


def check_producers(cluster, indexes_by_topic, settings, inject_faults):
    """inject_faults gets a function that returns whether a result has lacked a partition."""
    path = cluster.directory / "producers.out"
    log_path = path.with_suffix(".log")
    driver = start_kafkajs(
        "kafkajs_many_producers.js",
        *(cluster.get_bootstrap(), cluster.tls_directory / "ca.crt", USER, PASSWORD),
        *(PRODUCER_COUNT, json.dumps(settings)),
        *(f"{topic}:{index}" for topic, index in indexes_by_topic.items()),
        stdout=path.open("w"),
        stderr=log_path.open("w"),
    )
    cluster.before_kill.callback(driver.kill)
    wait_until("all have sent", lambda: path.read_text().count("-0\n") == PRODUCER_COUNT, 60)
    inject_faults(lambda: "incomplete result" in log_path.read_text())
    time.sleep(5)
    driver.communicate("", 60)
    acknowledged = set(path.read_text().split())
    log_event(f"acknowledged_count={len(acknowledged)}")
    lost_counts = collections.Counter(
        f"topic={topic} producer={value.split('-')[0]}"
        for topic, index in indexes_by_topic.items()
        for value in acknowledged - read_values(cluster, topic, index)
    )
    check_equal(f"lost_counts={dict(lost_counts)}", "lost_counts={}")


@mark_slow
@mark_expected_failure
def test_two_topics_without_majority(cluster, create_arguments):
    """Producers at their defaults send one record each to two groups, of which one loses two nodes.

    In a control run it loses one node.
    """

    def kill_voters(has_incomplete_result):
        for _ in range(1 if cluster.is_control else 6):
            nodes = [cluster.get_leader(2), *cluster.list_followers(2)]
            node_ids = [node.node_id for node in nodes[: 1 if cluster.is_control else 2]]
            log_event(f"fault: killing {node_ids=}")
            cluster.kill_nodes(node_ids)
            time.sleep(10 if cluster.is_control else 25)
            cluster.add_nodes(node_ids)
            if has_incomplete_result():
                break

    initialize_cluster(cluster, 6, 2, create_arguments(round_trip_ms=60).round_trip_ms)
    indexes_by_topic = {}
    for topic, group_id in (("auth", 2), ("audit", 1)):
        cluster.create_topic(topic, 2)
        indexes_by_topic[topic] = cluster.find_partition(topic, group_id)
    check_producers(cluster, indexes_by_topic, {}, kill_voters)


@mark_slow
def test_one_record_per_call_in_restarts(cluster, create_arguments):
    """The nodes get SIGTERM one at a time, except in a control run.

    About one restart in six loses records. Frequent refreshes make the race more likely.
    """

    def restart_nodes(has_incomplete_result):
        for node_id in (1, 2, 3) * (4 if cluster.is_control else arguments.round_count):
            if not cluster.is_control:
                log_event(f"fault: restarting {node_id=}")
                cluster.stop_nodes([node_id])
                cluster.add_nodes([node_id])
            time.sleep(2)
            if has_incomplete_result():
                break

    arguments = create_arguments(round_trip_ms=60, metadata_max_age_ms=250, round_count=10)
    initialize_cluster(cluster, 3, 1, arguments.round_trip_ms)
    cluster.create_topic("auth")
    settings = {"metadataMaxAge": arguments.metadata_max_age_ms}
    check_producers(cluster, {"auth": 0}, settings, restart_nodes)
