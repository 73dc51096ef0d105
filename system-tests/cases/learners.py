"""A learner copies within the documented rates, and its promotion delays no append."""

import signal
import statistics
import time

from harness import network, wire
from harness.librdkafka import RecordingProducer
from harness.promise import check_promise, mark_slow
from harness.support import RepeatingTask, check_condition, poll_until, start_thread, wait_until
from multi_machine.scenario import RECEIVED_BYTES_SERIES

MEBIBYTE = 1 << 20


def initialize_cluster(cluster):
    cluster.initialize(3, 1)
    cluster.add_nodes([4])
    cluster.create_topic("auth")


def start_replacement(cluster, node):
    return cluster.submit_operation(type="replace_node", node=node.node_id, with_node=4)


def measure_median_latency_ms(cluster):
    def measure_append():
        start_time = time.monotonic()
        acknowledged = wire.append_values(cluster, 0, [b"probe"], node_ids=leader_ids)
        check_condition(acknowledged, f"No append is acknowledged: node_ids={leader_ids}")
        return 1000 * (time.monotonic() - start_time)

    leader_ids = [cluster.get_leader().node_id]
    return round(statistics.median(measure_append() for _ in range(50)))


def measure_copy_rate(node, duration_seconds):
    """Returns the bytes per second that node receives by copies."""
    first_bytes, start_time = node.read_metric(RECEIVED_BYTES_SERIES), time.monotonic()
    time.sleep(duration_seconds)
    received_bytes = node.read_metric(RECEIVED_BYTES_SERIES) - first_bytes
    return round(received_bytes / (time.monotonic() - start_time))


@mark_slow
def test_slow_learner_beside_slow_voter(cluster):
    """One voter syncs in 100 ms. So does the successor of another, except in a control run."""
    initialize_cluster(cluster)
    RecordingProducer(cluster, "auth").start_load(50)
    slow_voter, outgoing = cluster.list_followers()
    for node in [slow_voter] if cluster.is_control else [slow_voter, cluster.nodes[4]]:
        cluster.before_kill.callback(node.delay_wal_syncs(100).kill)
    time.sleep(5)
    earlier_ms = measure_median_latency_ms(cluster)
    check_condition(earlier_ms < 50, f"Appends are slow before the replacement: {earlier_ms=}")
    cluster.wait_for_operation(start_replacement(cluster, outgoing), 30)
    median_ms = measure_median_latency_ms(cluster)
    check_promise(median_ms < 100, "no append waits for a slow disk", f"{median_ms=}")


@mark_slow
def test_copy_rate_after_burst(cluster):
    """The group is idle from the start of the copy on, and in a control run for 60 s before."""
    initialize_cluster(cluster)
    cluster.run_command("config set max_transfer_rate 1M")
    RecordingProducer(cluster, "auth", record_bytes=100_000).append_records(4000)
    time.sleep(60 if cluster.is_control else 0)
    start_replacement(cluster, cluster.list_followers()[0])
    learner = cluster.nodes[4]
    wait_until("the copy begins", lambda: learner.read_metric(RECEIVED_BYTES_SERIES), 30)
    time.sleep(5)
    rate = measure_copy_rate(learner, 10)
    check_condition(rate, "The copy has ended before the measurement")
    check_promise(rate < 1.5 * MEBIBYTE, "the copy keeps to 1 MiB/s", f"bytes_per_second={rate}")


@mark_slow
def test_copy_rate_of_starved_node(cluster):
    """The group appends 2 MB/s. The learner runs for 20 ms of every 100, as under a CPU quota."""

    def run_quota_period():
        learner.process.send_signal(signal.SIGSTOP)
        time.sleep(0.08)
        learner.process.send_signal(signal.SIGCONT)
        time.sleep(0.02)

    initialize_cluster(cluster)
    producer = RecordingProducer(cluster, "auth", record_bytes=100_000).append_records(3000)
    producer.start_load(20)
    cluster.run_command("config set max_transfer_rate 1M")
    time.sleep(45)  # The measured append rate approaches that of the load.
    learner = cluster.nodes[4]
    if not cluster.is_control:
        cluster.before_kill.callback(RepeatingTask("quota", run_quota_period).wait_for_stop, 5)
    start_replacement(cluster, cluster.list_followers()[0])
    wait_until("the copy begins", lambda: learner.read_metric(RECEIVED_BYTES_SERIES), 30)
    time.sleep(5)
    rate = measure_copy_rate(learner, 15)
    check_promise(rate > 2_400_000, "the append rate plus 512 KiB/s", f"bytes_per_second={rate}")


@mark_slow
def test_replacement_during_moves(cluster):
    """A learner copies 10 MB at 1 MB/s. Except in a control run, moves add 2 MB/s."""

    def is_replaced():
        return 6 not in cluster.get_group(2)["voters"]

    def move_partitions():
        for index in indexes:
            move_id = cluster.submit_operation(
                type="move", partitions=[f"auth:{index}"], to_group=2
            )
            cluster.wait_for_operation(move_id, 60)

    cluster.initialize(6, 2)
    cluster.add_nodes([7])
    cluster.create_topic("auth", 50)
    RecordingProducer(cluster, "auth", range(50), record_bytes=40_000).append_records(500)
    indexes = [entry["index"] for entry in cluster.list_partitions("auth") if entry["group"] == 1]
    RecordingProducer(cluster, "auth", indexes, record_bytes=100_000).append_records(700)
    cluster.run_command("config set max_transfer_rate 2M")
    network.cap_link(7, 8)
    time.sleep(20)  # The measured append rate, which adds to the limit, decays.
    cluster.submit_operation(type="replace_node", node=6, with_node=7)
    wait_until("group 2 has a learner", lambda: cluster.get_group(2)["learners"], 60)
    if not cluster.is_control:
        start_thread(move_partitions)
    check_promise(
        poll_until(is_replaced, 50), "node 6 is replaced within 50 s", cluster.get_group(2)
    )
