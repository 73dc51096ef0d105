"""A node that is within each documented limit survives several of them at once."""

import contextlib
import itertools
import struct
import time

from cases.group_limits import compute_partition_index
from harness import wire
from harness.bench import Bench
from harness.librdkafka import RecordingProducer
from harness.promise import check_equal, check_promise, mark_expected_failure, mark_slow
from harness.support import log_event, poll_until

INVALID_COMMIT_OFFSET_SIZE = 28
LIMIT_FRACTION = 0.85
PARTITION_BYTES = 6144


def check_no_exit(cluster):
    """After an exit, reports too which nodes exit again in each of two restarts of all nodes."""
    if not (exited_ids := cluster.list_exited_ids()):
        return
    later_ids = []
    for _ in range(2):
        cluster.kill_nodes([1, 2, 3])
        for node_id in 1, 2, 3:
            cluster.start_node(node_id)
        poll_until(lambda: len(cluster.list_exited_ids()) > 1, 40)
        later_ids.append(cluster.list_exited_ids())
    check_promise(False, "no exit", f"{exited_ids=} exited_ids_after_restarts={later_ids}")


def log_heaps(cluster, step):
    def find_lowest_heap_mb(node):
        with contextlib.suppress(Exception):
            return int(node.read_metric("flotilla_jvm_heap_used_bytes")) >> 20

    heaps = [find_lowest_heap_mb(node) for node in cluster.nodes.values()]
    log_event(f"STEP {step}: heap_mb={heaps} exited={cluster.list_exited_ids()}")
    check_no_exit(cluster)


def call_leader(cluster, use_connection):
    """Repeats use_connection at the leader until it returns a true value."""

    def try_call():
        check_no_exit(cluster)
        with contextlib.suppress(OSError, KeyError):
            if leader_id := cluster.get_group()["leader"]:
                with wire.KafkaConnection(cluster.nodes[leader_id], 30) as connection:
                    return use_connection(connection)

    result = poll_until(try_call, 400)
    check_no_exit(cluster)
    check_promise(result, "the leader serves within 400 s", cluster.list_problems())


def add_partitions(cluster, fraction):
    """Creates topics of 4,000 partitions, up to that fraction of what the heap allows."""
    topic_count = int(fraction * (cluster.heap_mb << 20) / PARTITION_BYTES / 4000)
    for index in range(topic_count):
        cluster.create_topic(f"topic-{index}", 4000)
    log_heaps(cluster, f"partition_count={4000 * topic_count}")
    return topic_count


def add_groups(cluster, fraction):
    """Each group commits 4,000 offsets, which take about 60 KB."""
    wire.create_consumer_group(cluster, "first", "topic-0")
    group_count = 16 * int(fraction * 265 * min(1, cluster.heap_mb / 768))
    names = (f"group-{number}" for number in itertools.count())
    remaining = [
        next(name for name in names if compute_partition_index(name) == index % 16)
        for index in range(group_count)
    ]

    def commit_remaining(connection):
        while remaining:
            if connection.call_offset_commit(remaining[-1], "topic-0", 4000) != {0}:
                return False
            remaining.pop()
        return True

    call_leader(cluster, commit_remaining)
    log_heaps(cluster, f"{group_count=}")


def list_error_codes(response, topic):
    return {code for _, code, _, _ in struct.iter_unpack(">ihqq", response[10 + len(topic) : -4])}


def add_pairs(cluster, fraction, topic_count):
    """Each producer appends one record to each of 1,000 partitions."""
    producer_count = int(fraction * (cluster.heap_mb << 20) / 512 / 1000)
    remaining = list(range(producer_count))

    def append_remaining(connection):
        while remaining:
            topic, quarter = f"topic-{remaining[-1] // 4 % topic_count}", remaining[-1] % 4
            batch = wire.encode_batch([b"value"], connection.allocate_producer_id())
            indexes = range(1000 * quarter, 1000 * quarter + 1000)
            response = connection.call_api(
                wire.PRODUCE, 3, wire.encode_produce(topic, indexes, batch)
            )
            if (error_codes := list_error_codes(response, topic)) != {0}:
                log_event(f"{error_codes=} remaining_count={len(remaining)}")
                return False
            remaining.pop()
        return True

    call_leader(cluster, append_remaining)
    log_heaps(cluster, f"pair_count={1000 * producer_count}")


def check_limits(cluster, partition_fraction, group_fraction, pair_fraction):
    cluster.java_options = "-XX:ActiveProcessorCount=2 -XX:-AOTCompileEagerly"
    cluster.java_options += f" -Xlog:gc:file={cluster.directory}/gc-%t-%p.log"
    cluster.initialize(3, 1)
    cluster.create_topic("other", 8)
    topic_count = add_partitions(cluster, partition_fraction)
    add_pairs(cluster, pair_fraction, topic_count)
    add_groups(cluster, group_fraction)
    producer = RecordingProducer(cluster, "other", range(8), 10_000).start_load(500)
    poll_until(cluster.list_exited_ids, 20)
    log_heaps(cluster, "load")
    leader_id = cluster.get_leader().node_id
    cluster.kill_nodes([leader_id])
    poll_until(cluster.list_exited_ids, 20)
    log_heaps(cluster, "failover")
    cluster.start_node(leader_id)
    poll_until(lambda: cluster.list_exited_ids() or cluster.is_healthy(), 90)
    log_heaps(cluster, f"catch-up healthy={cluster.is_healthy()}")
    cluster.kill_nodes([1, 2, 3])
    for node_id in 1, 2, 3:
        cluster.start_node(node_id)
    poll_until(lambda: cluster.list_exited_ids() or cluster.is_healthy(), 90)
    poll_until(cluster.list_exited_ids, 15)
    log_heaps(cluster, f"restart healthy={cluster.is_healthy()}")
    check_equal(producer.stop_load().find_violations(), [])
    check_promise(poll_until(cluster.is_healthy, 60), "healthy", cluster.list_problems())


@mark_slow
@mark_expected_failure
def test_partitions_producers_and_groups(cluster):
    """Partitions, pairs and groups are each at 85% of their limit. A control run has 30%."""
    check_limits(cluster, *[0.3 if cluster.is_control else LIMIT_FRACTION] * 3)


@mark_slow
def test_clients_producers_and_groups(cluster):
    """4,000 partitions; pairs, groups and connections at 85% of their limit; large records.

    The leader is killed twice. A control run has 30% of each limit.
    """
    fraction = 0.3 if cluster.is_control else LIMIT_FRACTION
    cluster.java_options = "-XX:ActiveProcessorCount=2 -XX:-AOTCompileEagerly"
    cluster.java_options += f" -Xlog:gc:file={cluster.directory}/gc-%t-%p.log"
    connection_count = (cluster.heap_mb << 10) // 150
    for node in map(cluster.get_node, (1, 2, 3)):
        node.flags["max-connections-per-address"] = connection_count
    cluster.initialize(3, 1)
    cluster.create_topic("topic-0", 4000)
    add_pairs(cluster, fraction - 0.02, 1)
    add_groups(cluster, fraction)
    flags = f"--clients {int(fraction * connection_count) - 50} --partitions 4 --record-size 100000"
    flags += " --rate 200 --tail-readers 3 --history-readers 4 --probe-rate 20 --timeout 120s"
    load = Bench(cluster, "load", flags).wait_for_steady_phase()
    cluster.before_kill.callback(load.process.kill)
    for _ in range(2):
        poll_until(cluster.list_exited_ids, 15)
        log_heaps(cluster, "load")
        leader_id = cluster.get_leader().node_id
        cluster.kill_nodes([leader_id])
        poll_until(cluster.list_exited_ids, 15)
        log_heaps(cluster, "failover")
        cluster.start_node(leader_id)
        poll_until(lambda: cluster.list_exited_ids() or cluster.is_healthy(), 60)
        log_heaps(cluster, f"catch-up healthy={cluster.is_healthy()}")
    log_event(f"STEP {load.collect_phases()['steady']}")
    check_equal(load.is_history_valid(), True)
    check_no_exit(cluster)


@mark_slow
def test_one_record_per_partition(cluster):
    """Topics are created up to the refusal, or 5 in a control run, and each gets records."""

    def append_remaining(connection):
        while remaining:
            topic, start = remaining[-1]
            body = wire.encode_produce(topic, range(start, start + 500), batch)
            if list_error_codes(connection.call_api(wire.PRODUCE, 3, body), topic) != {0}:
                return False
            remaining.pop()
            time.sleep(0.2)
        return True

    cluster.java_options = "-XX:ActiveProcessorCount=2 -XX:-AOTCompileEagerly"
    cluster.java_options += f" -Xlog:gc:file={cluster.directory}/gc-%t-%p.log"
    cluster.initialize(3, 1)
    topic_count = 0
    while topic_count < (5 if cluster.is_control else 100):
        result = cluster.try_command(f"topic create topic-{topic_count} --partitions 4000")
        if "for the heap" in result.stderr:
            break
        check_equal(result.returncode, 0)
        topic_count += 1
    batch = wire.encode_batch([b"value"], -1)
    remaining = [(f"topic-{i}", start) for i in range(topic_count) for start in range(0, 4000, 500)]
    try:
        call_leader(cluster, append_remaining)
    finally:
        log_event(f"STEP empty_partition_count={500 * len(remaining)}")
    poll_until(cluster.list_exited_ids, 30)
    log_heaps(cluster, "appends")
    cluster.kill_nodes([1, 2, 3])
    for node_id in 1, 2, 3:
        cluster.start_node(node_id)
    poll_until(lambda: cluster.list_exited_ids() or cluster.is_healthy(), 90)
    poll_until(cluster.list_exited_ids, 15)
    log_heaps(cluster, f"restart healthy={cluster.is_healthy()}")


@mark_slow
def test_topic_deletion_at_group_limit(cluster):
    """All coordinators are at 95% of their limit, move, and then lose the offsets of one topic."""
    cluster.heap_mb = 768
    cluster.java_options = "-XX:ActiveProcessorCount=2 -XX:-AOTCompileEagerly"
    cluster.initialize(3, 1)
    cluster.create_topic("topic-0", 4000)
    cluster.create_topic("other")
    add_groups(cluster, 0.1 if cluster.is_control else 0.95)
    producer = RecordingProducer(cluster, "other").start_load(100)
    leader_id, start_time = cluster.get_leader().node_id, time.monotonic()
    cluster.kill_nodes([leader_id])
    cluster.start_nodes([leader_id])
    wire.create_consumer_group(cluster, "settlement", "other")
    log_event(f"STEP load_seconds={time.monotonic() - start_time:.1f}")
    time.sleep(20)
    log_event(f"STEP stall_seconds={producer.get_longest_stall(start_time)}")
    term, start_time = cluster.get_group()["term"], time.monotonic()
    cluster.run_command("topic delete topic-0 --yes")
    poll_until(cluster.list_exited_ids, 40)
    log_heaps(cluster, f"stall_seconds={producer.get_longest_stall(start_time)}")
    check_equal(cluster.get_group()["term"], term)


@mark_slow
def test_restart_with_producers_and_groups(cluster):
    """4,000 partitions, with pairs at 87% and groups at 90% of their limit, or both at 30%."""
    check_limits(cluster, 0.1, *((0.3, 0.3) if cluster.is_control else (0.85, 0.87)))
