"""After a failover, producers append over their open connections until their turn to reconnect."""

import contextlib
import resource
import time

from harness import wire
from harness.bench import NO_READERS, Bench
from harness.librdkafka import RecordingProducer
from harness.promise import check_equal, check_promise
from harness.support import poll_until, wait_until

PARTITIONS = range(4)
NODE_IDS = range(1, 7)
# A node with this many connections forwards for each producer for 5 to 20 s.
CONNECTION_COUNT = 5000
FORWARDED_APPENDS = 'flotilla_forwarded_appends_total{reason="migration"}'


@contextlib.contextmanager
def create_busy_cluster(cluster):
    """Yields a partition of group 2. Idle connections to the proxy stand for other clients."""
    for node_id in NODE_IDS:
        cluster.get_node(node_id).flags["max-connections"] = 2 * CONNECTION_COUNT
    cluster.initialize(len(NODE_IDS), 2)
    cluster.create_topic("auth", len(PARTITIONS))
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with contextlib.ExitStack() as connections:
        proxy = cluster.get_leader(1)
        for _ in range(CONNECTION_COUNT):
            connections.enter_context(wire.KafkaConnection(proxy))
        yield cluster.find_partition("auth", 2)


def count_forwarded_appends(cluster):
    nodes = map(cluster.get_node, cluster.list_running_ids())
    return sum(node.read_metric(FORWARDED_APPENDS) for node in nodes)


def get_end_offset(cluster, partition):
    return cluster.list_partitions("auth")[partition]["end_offset"] or 0


def check_progress(cluster, partition, promise):
    end_offset = wait_until(
        "the partition has a leader", lambda: get_end_offset(cluster, partition), 30
    )
    has_progress = poll_until(lambda: get_end_offset(cluster, partition) > end_offset + 50, 30)
    check_promise(has_progress, promise, has_progress)


def kill_leader(cluster, partition):
    cluster.kill_nodes([cluster.get_leader(2).node_id])
    is_forwarding = poll_until(lambda: count_forwarded_appends(cluster) > 20, 10)
    check_promise(is_forwarding, "forwarded appends", count_forwarded_appends(cluster))
    check_progress(cluster, partition, "appends through the proxy")


def check_switch_to_successor(cluster, partition):
    def is_appending_directly():
        forwarded_count = count_forwarded_appends(cluster)
        check_progress(cluster, partition, "appends at the successor")
        return count_forwarded_appends(cluster) == forwarded_count

    has_switched = poll_until(is_appending_directly, 40)
    check_promise(has_switched, "the end of the forwarding", has_switched)


def kill_proxy(cluster, partition):
    nodes = map(cluster.get_node, cluster.list_running_ids())
    cluster.kill_nodes([max(nodes, key=lambda node: node.read_metric(FORWARDED_APPENDS)).node_id])
    check_progress(cluster, partition, "appends after the failure of the proxy")


def check_java_producers(cluster, finish_failover):
    """A node with few clients tells some of them the successor at once."""
    flags = f"--client stock --clients 20 --rate 400 --topic auth --partitions {len(PARTITIONS)}"
    with create_busy_cluster(cluster) as partition:
        load = Bench(cluster, "java", f"{flags} --zipf 0 {NO_READERS}").wait_for_steady_phase()
        kill_leader(cluster, partition)
        finish_failover(cluster, partition)
    phase = load.collect_phases()["steady"]
    check_equal(phase["acknowledged_count"], phase["append_count"])
    check_equal(load.is_history_valid(), True)


def check_librdkafka_producer(cluster, finish_failover):
    with create_busy_cluster(cluster) as partition:
        producer = RecordingProducer(cluster, "auth", PARTITIONS).start_load(400)
        # librdkafka sends Metadata on the connections that it has used in the last second.
        time.sleep(3)
        kill_leader(cluster, partition)
        finish_failover(cluster, partition)
    check_equal(producer.stop_load().find_violations(), [])


def test_java_producers_switch_to_successor(cluster):
    check_java_producers(cluster, check_switch_to_successor)


def test_librdkafka_switches_to_successor(cluster):
    check_librdkafka_producer(cluster, check_switch_to_successor)


def test_java_producers_lose_proxy(cluster):
    check_java_producers(cluster, kill_proxy)


def test_librdkafka_loses_proxy(cluster):
    check_librdkafka_producer(cluster, kill_proxy)
