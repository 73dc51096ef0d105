"""Without a proxy, a change of a topic by an admin client takes effect."""

import time

import kafka
from confluent_kafka import KafkaException
from confluent_kafka.admin import AdminClient, ConfigResource
from kafka.admin import ConfigResource as PythonResource

from harness.promise import check_equal
from harness.support import log_event, wait_until

IDLE_SECONDS = 2
DAY_MILLIS = 86_400_000


def get_retention_millis(cluster):
    return cluster.require_admin("/v1/topics/auth")["retention_ms"]


def test_kafka_python_lowers_its_own_limit(cluster):
    """One client is the only one that alters the topic. A control run has no pauses."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    admin = kafka.KafkaAdminClient(bootstrap_servers=cluster.get_bootstrap())
    # Connects to every node.
    admin.list_consumer_groups()
    ignored_count = 0
    for day_count in range(30, 20, -1):
        time.sleep(0 if cluster.is_control else IDLE_SECONDS)
        configs = {"retention.ms": str(day_count * DAY_MILLIS)}
        response = admin.alter_configs([PythonResource("topic", "auth", configs)])
        log_event(f"{day_count=} {response.resources=}")
        ignored_count += get_retention_millis(cluster) != day_count * DAY_MILLIS
    log_event(f"RESULT {ignored_count=}")
    check_equal(f"{ignored_count=}", "ignored_count=0")


def test_kafka_python_raises_age_limit_and_sets_size_limit(cluster):
    """The previous age limit would delete records that the new limits keep. In a control run the
    operator's change precedes the client's last request."""
    cluster.initialize(1, 1)
    cluster.create_topic("auth")
    admin = kafka.KafkaAdminClient(bootstrap_servers=cluster.get_bootstrap())
    admin.list_topics()
    time.sleep(IDLE_SECONDS)
    cluster.run_command("topic alter auth --retention 1h --yes")
    if cluster.is_control:
        admin.list_topics()
    configs = {"retention.ms": str(30 * DAY_MILLIS), "retention.bytes": str(10**12)}
    response = admin.alter_configs([PythonResource("topic", "auth", configs)])
    log_event(f"RESULT {response.resources=}")
    check_equal(get_retention_millis(cluster), 30 * DAY_MILLIS)


def test_changes_after_catalog_election(cluster):
    """No other request changes a topic. A control run has no election."""
    cluster.initialize(3, 1)
    cluster.run_command("topic create auth first second --partitions 1")
    bootstrap = cluster.get_bootstrap()
    deleter, changer = (AdminClient({"bootstrap.servers": bootstrap}) for _ in range(2))
    python_admin = kafka.KafkaAdminClient(bootstrap_servers=bootstrap)
    for admin in deleter, changer:
        admin.delete_topics(["absent"])["absent"].exception()
    time.sleep(IDLE_SECONDS)
    if not cluster.is_control:
        leader_id = cluster.get_status()["catalog"]["leader"]
        cluster.run_command(f"node maintenance start {leader_id} --wait")
        wait_until(
            "the catalog has another leader",
            lambda: cluster.get_status()["catalog"]["leader"] not in (None, 0, leader_id),
            30,
        )
        cluster.run_command(f"node maintenance stop {leader_id} --wait")
    time.sleep(5)
    resource = ConfigResource("topic", "auth", set_config={"retention.ms": str(DAY_MILLIS)})
    calls = {
        "librdkafka_delete": lambda: deleter.delete_topics(["first"])["first"].result(),
        "librdkafka_alter": lambda: changer.alter_configs([resource])[resource].result(),
        "kafka_python_delete": lambda: python_admin.delete_topics(["second"]),
    }
    failed_names = []
    for name, call in calls.items():
        try:
            call()
        except (KafkaException, kafka.errors.KafkaError) as error:
            log_event(f"RESULT {name}: {error!r}")
            failed_names.append(name)
    check_equal(failed_names, [])
