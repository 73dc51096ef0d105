"""Node 4 misses a change while it is stopped, and clients ask it as soon as it listens.

In a control run it stops only after the change.
"""

import socket
import time

from confluent_kafka import KafkaError
from kafka import KafkaProducer
from kafka.partitioner import murmur2

from harness import network, users, wire
from harness.librdkafka import FAILOVER_SETTINGS, create_producer
from harness.promise import check_equal, mark_slow
from harness.support import check_condition, wait_until

KEYS = wire.create_values("key", 100)
ISOLATION_SECONDS = 3


def miss_changes(cluster, *requests):
    cluster.wait_until_healthy()
    time.sleep(2)  # Lets node 4 store the topology.
    cluster.stop_nodes([] if cluster.is_control else [4])
    for request in requests:
        cluster.require_admin(*request)
    time.sleep(2)
    cluster.stop_nodes([4])


def start_until_listening(cluster):
    def is_listening():
        with socket.socket() as probe:
            return probe.connect_ex((node.host, node.ports["kafka"])) == 0

    node = cluster.start_node(4)
    wait_until("node 4 listens", is_listening, 90, 0.005)
    return node


def produce_after_isolated_start(cluster, settings):
    """Returns librdkafka's partition or error by key. Node 4 at first reaches no peer."""

    def record_delivery(error, message):
        results[message.key()] = error.name() if error else message.partition()

    cluster.cut_links([4])
    start_until_listening(cluster)
    producer, results = create_producer(cluster, FAILOVER_SETTINGS | settings, [4]), {}
    for key in KEYS:
        producer.produce("auth", b"value", key, on_delivery=record_delivery)
    producer.flush(ISOLATION_SECONDS)
    network.set_rules([])
    check_condition(not producer.flush(60), "The appends have no result after 60 s")
    return results


def check_partitions(partitions_by_key, partition_count):
    wrong_count = sum(
        partitions_by_key[key] != (murmur2(key) & 0x7FFFFFFF) % partition_count for key in KEYS
    )
    check_equal(f"{wrong_count=}", "wrong_count=0")


def miss_extension(cluster, partition_count):
    body = {"name": "auth", "partition_count": partition_count}
    miss_changes(cluster, ("/v1/topics/extend", body))


@mark_slow
def test_deleted_topic(cluster):
    cluster.initialize(4, 1)
    cluster.create_topic("auth")
    for index in range(5):
        name = f"deleted-{index}"
        cluster.create_topic(name)
        miss_changes(cluster, ("/v1/topics/delete", {"name": name}))
        check_equal(wire.list_topics(start_until_listening(cluster)), ["auth"])


@mark_slow
def test_keys_of_librdkafka(cluster):
    cluster.initialize(4, 1)
    cluster.create_topic("auth", 2)
    miss_extension(cluster, 3)
    check_partitions(produce_after_isolated_start(cluster, {"partitioner": "murmur2"}), 3)


@mark_slow
def test_keys_of_kafka_python(cluster):
    cluster.initialize(4, 1)
    cluster.create_topic("auth", 2)
    for partition_count in range(3, 8):
        miss_extension(cluster, partition_count)
        node = start_until_listening(cluster)
        producer = KafkaProducer(bootstrap_servers=node.get_address("kafka"))
        futures = {key: producer.send("auth", b"value", key) for key in KEYS}
        check_partitions({key: futures[key].get(60).partition for key in KEYS}, partition_count)
        producer.close()


@mark_slow
def test_new_password_and_grant(cluster):
    cluster.enable_tls()
    cluster.initialize(4, 1)
    cluster.create_topic("auth")
    cluster.require_admin("/v1/users", users.encode_creation("alice", password="alice-password"))
    cluster.require_admin("/v1/users", users.encode_creation("bob", password="former-password"))
    verifiers = [users.create_verifier(bit_count, "bob-password") for bit_count in (256, 512)]
    changes_by_user = {
        "alice": [],
        "bob": [{"change": {"type": "set_password", "user": "bob", "verifiers": verifiers}}],
        "carol": [users.encode_creation("carol", password="carol-password")],
    }
    for user, changes in changes_by_user.items():
        grant, errors = users.encode_grants(user, "write", ["auth"]), []
        miss_changes(cluster, *(("/v1/users", change) for change in (*changes, grant)))
        settings = {
            "security.protocol": "SASL_SSL",
            "ssl.ca.location": str(cluster.tls_directory / "ca.crt"),
            "sasl.mechanism": "SCRAM-SHA-256",
            "sasl.username": user,
            "sasl.password": f"{user}-password",
            "error_cb": errors.append,
        }
        results = produce_after_isolated_start(cluster, settings)
        refusals = {error.str() for error in errors if error.code() == KafkaError._AUTHENTICATION}
        check_equal((set(results.values()), refusals), ({0}, set()))
