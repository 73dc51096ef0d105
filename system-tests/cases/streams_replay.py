"""After a delivery timeout, Streams repeats its uncommitted output in a new producer epoch."""

import contextlib
import time

from confluent_kafka import TopicPartition

from cases.frameworks import start_framework
from harness import faults, network, wire
from harness.drivers import DRIVER_DIRECTORY
from harness.librdkafka import create_consumer, create_producer, read_partitions
from harness.promise import check_equal, mark_slow
from harness.support import check_condition, log_event, poll_until, wait_until

DEFAULT_DELIVERY_TIMEOUT_SECONDS = 120
# Streams sends each of these keys to another partition of two.
KEYS = ["a", "d"]


class Copier:
    """TopicCopier.java, with its input and output."""

    def __init__(self, cluster, delivery_timeout_seconds):
        self._cluster, self._producer = cluster, create_producer(cluster)
        self.record_count = 0
        settings = {"bootstrap.servers": cluster.get_bootstrap()}
        settings |= {"state.dir": cluster.directory / "state"}
        if delivery_timeout_seconds != DEFAULT_DELIVERY_TIMEOUT_SECONDS:
            settings |= {"producer.delivery.timeout.ms": 1000 * delivery_timeout_seconds}
            settings |= {"producer.request.timeout.ms": 250 * delivery_timeout_seconds}
            settings |= {"commit.interval.ms": 250 * delivery_timeout_seconds}
        arguments = [f"{name}={value}" for name, value in settings.items()]
        program = DRIVER_DIRECTORY / "TopicCopier.java"
        self.process = start_framework(cluster, program, *arguments)

    def write_records(self):
        """Writes one record for each partition of the output."""
        for key in KEYS:
            self._producer.produce("input", str(self.record_count), key)
            self.record_count += 1
        check_condition(self._producer.flush(30) == 0, "Appends have failed: topic=input")

    def wait_for_commit(self):
        consumer, partition = create_consumer(self._cluster, "copier"), TopicPartition("input", 0)
        wait_until(
            "the input is committed",
            lambda: consumer.committed([partition], 30)[0].offset == self.record_count,
            120,
        )
        consumer.close()

    def count_copies(self):
        messages = [m for m in read_partitions(self._cluster, "output", (0, 1), 5) if not m.error()]
        check_condition({m.partition() for m in messages} == {0, 1}, "The keys share a partition")
        return len({message.value() for message in messages})

    def check_resumption(self, timeout_seconds):
        self.write_records()
        poll_until(
            lambda: self.process.poll() is not None or self.count_copies() == self.record_count,
            timeout_seconds,
            2,
        )
        check_equal(
            f"running={self.process.poll() is None} copied_count={self.count_copies()}",
            f"running=True copied_count={self.record_count}",
        )


def move_partitions(cluster, partitions, group_id):
    cluster.run_command(f"move {' '.join(partitions)} --to-group {group_id} --wait --yes")


@contextlib.contextmanager
def kill_majority(cluster):
    # The producer begins a new epoch only if it has sent the expired batch, so the leader stays.
    node_ids = [node.node_id for node in cluster.list_followers(2)]
    cluster.kill_nodes(node_ids)
    yield
    cluster.start_nodes(node_ids)


def cut_client_link(cluster):
    leader_id = cluster.get_leader(2).node_id
    return faults.drop_packets(network.create_partition_rules([network.CLIENT_ID], [leader_id]))


def run_outage(cluster, delivery_timeout_seconds, write_count, inject_fault=kill_majority):
    """One output partition is unavailable for 1.1 delivery timeouts, or 0.5 in a control run."""
    cluster.initialize(6, 2)
    cluster.create_topic("input")
    cluster.create_topic("output", 2)
    copier = Copier(cluster, delivery_timeout_seconds)
    copier.write_records()
    copier.wait_for_commit()
    move_partitions(cluster, [*wire.OFFSETS_PARTITIONS, "input:0", "output:0"], 1)
    move_partitions(cluster, ["output:1"], 2)
    copier.write_records()
    copier.wait_for_commit()
    outage_seconds = delivery_timeout_seconds * (0.5 if cluster.is_control else 1.1)
    with inject_fault(cluster):
        end_time = time.monotonic() + outage_seconds
        for _ in range(write_count):
            copier.write_records()
            time.sleep(1)
        time.sleep(end_time - time.monotonic())
    cluster.wait_until_healthy()
    log_event("the outage has ended")
    copier.check_resumption(2.2 * delivery_timeout_seconds)


@mark_slow
def test_replay_equals_stored_batch(cluster, create_arguments):
    """The healthy partition has stored one batch since the last commit."""
    arguments = create_arguments(delivery_timeout=DEFAULT_DELIVERY_TIMEOUT_SECONDS)
    run_outage(cluster, arguments.delivery_timeout, write_count=1)


@mark_slow
def test_replay_begins_with_stored_batch(cluster, create_arguments):
    """The healthy partition has stored three batches since the last commit."""
    arguments = create_arguments(delivery_timeout=DEFAULT_DELIVERY_TIMEOUT_SECONDS)
    run_outage(cluster, arguments.delivery_timeout, write_count=3)


@mark_slow
def test_replay_after_failed_client_link(cluster, create_arguments):
    """The cluster stays healthy, and the application cannot reach one of its nodes."""
    arguments = create_arguments(delivery_timeout=DEFAULT_DELIVERY_TIMEOUT_SECONDS)
    run_outage(cluster, arguments.delivery_timeout, write_count=1, inject_fault=cut_client_link)
