"""Consumers at their defaults continue when every group has a leader that they can reach."""

import time

from cases.mixed_clients import create_commands, read_consumed_offsets
from harness import network
from harness.drivers import Driver
from harness.librdkafka import create_producer
from harness.promise import check_equal, mark_slow
from harness.support import check_condition, log_event, poll_until, wait_until

PARTITION_COUNT = 3
CONSUMER_COUNTS = {
    "python": 5,
    "python_2_0": 5,
    "librdkafka": 5,
    "sarama": 2,
    "kafkajs": 2,
    "java_idempotent": 2,
}


class ConsumerSet:
    """Each consumer has its own topic and group."""

    def __init__(self, cluster, counts_by_client):
        self._cluster, self._commands, self._round_count = cluster, {}, 0
        cluster.initialize(3, 3)
        for client, (_, command) in create_commands(cluster).items():
            for index in range(counts_by_client.get(client, 0)):
                topic = f"{client}-{index}"
                cluster.create_topic(topic, PARTITION_COUNT)
                self._commands[topic] = [*command[:-2], topic, "{}"]

    def start_consumers(self):
        for topic, command in self._commands.items():
            path = self._cluster.directory / f"{topic}-consumer.out"
            Driver(*command, stdout=path.open("w"), stderr=path.with_suffix(".log").open("w"))

    def append_records(self, node_ids=None):
        """Appends one record to each partition."""
        producer = create_producer(self._cluster, node_ids=node_ids)
        for topic in self._commands:
            for partition in range(PARTITION_COUNT):
                producer.produce(topic, "0", "0", partition)
        check_condition(not producer.flush(60), "The appends have no result after 60 s")
        self._round_count += 1

    def list_stalled_topics(self):
        def count_consumed(topic):
            offsets = read_consumed_offsets(self._cluster, topic)
            return sum(len(set(values)) for values in offsets.values())

        expected_count = self._round_count * PARTITION_COUNT
        return [topic for topic in self._commands if count_consumed(topic) < expected_count]

    def consume_first_records(self):
        self.start_consumers()
        self.append_records()
        wait_until("all consumers have records", lambda: not self.list_stalled_topics(), 40)

    def check_progress(self, node_ids=None):
        self.append_records(node_ids)
        log_event("appended")
        poll_until(lambda: not self.list_stalled_topics(), 70)
        check_equal(self.list_stalled_topics(), [])


@mark_slow
def test_staggered_restart(cluster, monkeypatch):
    """All nodes stop, and node 1 starts 8 s before the others. A control run stops none."""
    monkeypatch.setenv("EXPECTS_TOTAL_OUTAGE", "1")
    consumers = ConsumerSet(cluster, CONSUMER_COUNTS)
    consumers.consume_first_records()
    if not cluster.is_control:
        cluster.kill_nodes([1, 2, 3])
        cluster.start_nodes([1])
        time.sleep(8)
        cluster.add_nodes([2, 3])
    consumers.check_progress()


@mark_slow
def test_cut_off_node(cluster):
    """Node 1 is cut off from its peers for 15 s. A control run cuts no link."""
    consumers = ConsumerSet(cluster, {"python": 12})
    consumers.consume_first_records()
    if not cluster.is_control:
        cluster.cut_links([1])
    time.sleep(15)
    network.set_rules([])
    cluster.wait_until_healthy()
    consumers.check_progress()


@mark_slow
def test_start_beside_cut_off_node(cluster):
    """The consumers start while node 1 is cut off from its peers. A control run cuts no link."""
    consumers = ConsumerSet(cluster, CONSUMER_COUNTS)
    if not cluster.is_control:
        cluster.cut_links([1])
    time.sleep(5)
    consumers.start_consumers()
    time.sleep(12)
    network.set_rules([])
    cluster.wait_until_healthy()
    consumers.check_progress()


@mark_slow
def test_short_cuts(cluster):
    """Each node in turn is cut off from its peers for 4 s. A control run cuts no link."""
    consumers = ConsumerSet(cluster, {"python": 12, "python_2_0": 12, "librdkafka": 6})
    consumers.consume_first_records()
    for node_id in () if cluster.is_control else (1, 2, 3):
        cluster.cut_links([node_id])
        time.sleep(4)
        network.set_rules([])
        time.sleep(4)
        cluster.wait_until_healthy()
    consumers.check_progress()
