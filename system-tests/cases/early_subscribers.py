"""Members that subscribed to a name before the topic's creation get all its records."""

import time

import kafka

from cases.recreated_topics import append_records, collect_values, count_values
from harness.drivers import start_java
from harness.librdkafka import create_consumer
from harness.promise import check_equal, mark_expected_failure
from harness.support import log_event, poll_until, start_thread, wait_until


def start_members(cluster, librdkafka_topics=("auth",)):
    """Returns the values by client. Each has its own group, and the policy `latest`."""

    def poll_librdkafka():
        settings = {"auto.offset.reset": policy, "topic.metadata.refresh.interval.ms": 5000}
        consumer = create_consumer(cluster, "librdkafka", settings)
        consumer.subscribe(list(librdkafka_topics))
        while True:
            if (message := consumer.poll(0.2)) is not None and not message.error():
                values["librdkafka"].add(message.value().decode())

    def poll_kafka_python():
        settings = {"auto_offset_reset": policy, "metadata_max_age_ms": 5000}
        servers = cluster.get_bootstrap()
        for message in kafka.KafkaConsumer(
            "auth", bootstrap_servers=servers, group_id="kafka-python", **settings
        ):
            values["kafka-python"].add(message.value.decode())

    policy = "earliest" if cluster.is_control else "latest"
    values = {"java": set(), "librdkafka": set(), "kafka-python": set()}
    settings = f"auto.offset.reset={policy}", "metadata.max.age.ms=5000"
    java = start_java("PausableConsumer.java", cluster.get_bootstrap(), "java", *settings)
    collect_values(java, values["java"])
    start_thread(poll_librdkafka)
    start_thread(poll_kafka_python)
    return values


def check_new_records(cluster, values):
    cluster.create_topic("auth")
    append_records(cluster, "new", 150, 1)
    wait_for_markers(cluster, values, "second")
    poll_until(lambda: all(count_values(read, "new") == 150 for read in values.values()), 3)
    counts = {name: count_values(read, "new") for name, read in values.items()}
    check_equal(counts, dict.fromkeys(values, 150))


def wait_for_markers(cluster, values, prefix):
    def has_markers():
        append_records(cluster, prefix, 1, 1)
        return all(count_values(read, prefix) for read in values.values())

    wait_until(f"each member reads a {prefix} marker", has_markers, 60, interval_seconds=3)
    log_event({name: len(read) for name, read in values.items()})


@mark_expected_failure
def test_subscription_before_first_creation(cluster):
    """The control uses the policy `earliest`."""
    cluster.initialize(1, 1)
    values = start_members(cluster)
    time.sleep(15)
    check_new_records(cluster, values)


def test_recreation_after_absence(cluster):
    """Members read the topic, which is then absent for 12 s. librdkafka reads a second topic too.
    The control uses the policy `earliest`."""
    cluster.initialize(1, 1)
    cluster.create_topic("auth")
    cluster.create_topic("other")
    values = start_members(cluster, ["auth", "other"])
    wait_for_markers(cluster, values, "first")
    cluster.run_command("topic delete auth --yes")
    time.sleep(12)
    check_new_records(cluster, values)
